#pragma once

#include <map>
#include <memory>
#include <span>
#include <string>

#include "metadata/records.pb.h"
#include "protocol/record_count.h"
#include "rpc/rpc_client.h"
#include "storage/copy/copy_store.h"
#include "storage/peer.pb.h"
#include "storage/repair/copy_source.h"
#include "storage/repair/priority_semaphore.h"

namespace hexad::storage {

// The connections to one other storage node. Each opens on demand.
struct Peer {
  Peer(Network& peer_network, std::span<EventLoop* const> loops, const std::string& address)
      : network(peer_network), transfer_loops(loops), gossip_client(network, *EventLoop::GetCurrent(), address) {}

  // The client on the transfer loop with `loop_index`. Call it on the main loop.
  RpcClient& GetPageClient(size_t loop_index) {
    return page_clients.try_emplace(loop_index, network, *transfer_loops[loop_index], gossip_client.GetAddress())
        .first->second;
  }
  // One of its recent replies was slow, so other sources should be asked first.
  [[nodiscard]] bool IsSlow() const { return GetTime() < slow_until; }
  void MarkSlow() { slow_until = GetTime() + 30s; }

  Network& network;
  const std::span<EventLoop* const> transfer_loops;
  RpcClient gossip_client;
  // Separate, so that decrypting pages takes no time from commits, and gossip does not queue behind them.
  std::map<size_t, RpcClient> page_clients;
  // Bounds the chunks that are queued on `gossip_client`, ahead of comparisons.
  PrioritySemaphore chunk_requests{2};
  // When it last answered a comparison, unless one has failed since.
  TimePoint answer_time = TimePoint::min();
  // A comparison that may have to open the connection is running.
  bool is_connecting = false;
  TimePoint slow_until = TimePoint::min();
};

// Another node's copy of a segment, as that node has just described it.
struct PeerCopy {
  [[nodiscard]] Lsn GetScl() const { return Lsn::FromValue(description.status().scl()); }
  [[nodiscard]] Lsn GetBase() const { return Lsn::FromValue(description.base_lsn()); }
  [[nodiscard]] ChainPoint GetBasePoint() const { return {GetBase(), description.base_record_count()}; }
  [[nodiscard]] Lsn GetDeltaEnd() const { return Lsn::FromValue(description.delta_end_lsn()); }
  [[nodiscard]] Lsn GetInitializedLsn() const { return Lsn::FromValue(description.initialized_lsn()); }
  [[nodiscard]] bool HasDeltaAfter(Lsn lsn) const { return GetBase() <= lsn && lsn < GetDeltaEnd(); }
  [[nodiscard]] bool HasChunkAfter(Lsn lsn) const {
    return description.log_start() <= lsn.GetValue() && GetScl() > lsn;
  }

  std::shared_ptr<Peer> peer;
  // In QuorumRule::GetMembers.
  size_t member_index = 0;
  pb::CopyDescription description;
};

pb::CopyReference CreateCopyReference(uint32_t segment, uint64_t copy_id);
// Moves the images out of `reply`.
ImageBatch TakeImages(pb::FetchPagesReply& reply);

// The nodes that share a segment with this one. Use it on the main loop.
class PeerDirectory {
 public:
  PeerDirectory(Network& network, std::span<EventLoop* const> transfer_loops)
      : network_(network), transfer_loops_(transfer_loops) {}

  void SetPeers(std::span<const pb::NodeRecord> nodes);
  // Null for this node, and for one whose address is unknown.
  [[nodiscard]] std::shared_ptr<Peer> FindPeer(const std::string& name) const;
  // Asks the full voters of `rule` on other nodes, and returns those that have answered within `comparison_timeout`
  // and have not failed. Suspends.
  std::vector<PeerCopy> DescribeFullVoters(CopyStore& store, SegmentId segment, const QuorumRule& rule) const;

 private:
  Network& network_;
  const std::span<EventLoop* const> transfer_loops_;
  std::map<std::string, std::shared_ptr<Peer>> peers_;
};

}  // namespace hexad::storage
