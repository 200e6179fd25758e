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
#include "storage/repair/priority_semaphore.h"

namespace hexad::storage {

// The connections to one other storage node. Each opens on demand.
struct Peer {
  Peer(Network& network, EventLoop& main_loop, EventLoop& background_loop, const std::string& address)
      : gossip_client(network, main_loop, address), page_client(network, background_loop, address) {}

  // One of its recent replies was slow, so other sources should be asked first.
  [[nodiscard]] bool IsSlow() const { return GetTime() < slow_until; }
  void MarkSlow() { slow_until = GetTime() + 30s; }

  RpcClient gossip_client;
  // Separate, so that decrypting pages takes no time from commits, and gossip does not queue behind them.
  RpcClient page_client;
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

// The nodes that share a segment with this one. Use it on the main loop.
class PeerDirectory {
 public:
  PeerDirectory(Network& network, EventLoop& background_loop) : network_(network), background_loop_(background_loop) {}

  void SetPeers(std::span<const pb::NodeRecord> nodes);
  // Null for this node, and for one whose address is unknown.
  [[nodiscard]] std::shared_ptr<Peer> FindPeer(const std::string& name) const;
  // Asks the full voters of `rule` on other nodes, and returns those that have answered within `comparison_timeout`
  // and have not failed. Suspends.
  std::vector<PeerCopy> DescribeFullVoters(CopyStore& store, SegmentId segment, const QuorumRule& rule) const;

 private:
  Network& network_;
  EventLoop& background_loop_;
  std::map<std::string, std::shared_ptr<Peer>> peers_;
};

}  // namespace hexad::storage
