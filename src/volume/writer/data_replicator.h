#pragma once

#include <deque>
#include <span>

#include "volume/writer/chunk_replicator.h"
#include "volume/writer/distributor_selector.h"

namespace hexad::volume {

// Sends each chunk to every member of its data segment, through relays in a large cluster, unless the member gets
// it from a log node.
class DataReplicator final : public ChunkReplicator {
 public:
  // `segment_lsns` has the end of each segment's last chunk at the cut.
  DataReplicator(const Context& context, std::span<const Lsn> segment_lsns, const Callbacks& callbacks);

  // Adopts the topology's new nodes and the given routes. Calls never overlap, and the first passes every route.
  void AdoptRoutes(std::span<const RoutePointer> routes);
  size_t SendBatch(const BatchPointer& batch) override;
  // Call periodically, to let the nodes get their chunks from `candidates` (DistributorSelector).
  void SelectDistributors(std::span<const Node* const> candidates);
  // A readable chunk is in two sites, so that it survives the writer's, unless a site is down already. Requires
  // Callbacks::handle_readable_batch.
  void SetSiteDown(bool is_site_down);

  [[nodiscard]] MemberSet GetMembersAt(const Route& route, Lsn lsn) const;

 private:
  struct Delivery {
    AppendStream* stream;
    const ChunkRange* chunk;
  };
  struct Destination {
    const Node* node = nullptr;
    AppendStream* stream = nullptr;
    // The end of the last batch that had a chunk for it.
    Lsn dispatched_lsn;
  };

  // Builds the chunks that have long lacked a write quorum. Only SendBatch calls it, without a lock.
  void BuildOverdueChunks();
  // These need `dispatch_mutex_`.
  void RetainBatch(const BatchPointer& batch);
  void DropRetainedBatch();
  // Sends each node its retained chunks above its LSN, by Node::index.
  void SendRetainedChunks(std::span<const Lsn> after_lsns);
  // These two need both mutexes.
  void AddDestinations(std::span<const RoutePointer> routes);
  void ScheduleStreams();
  std::optional<Lsn> CollectMissingChunks(const Node& node, Lsn after_lsn, std::string& output) override;

  // Guards what divides a batch among the nodes, so that acknowledgements do not wait for that. It precedes `mutex_`.
  alignas(64) std::mutex dispatch_mutex_;
  // Node::index of each segment's members.
  std::vector<absl::InlinedVector<uint32_t, 6>> segment_node_indexes_;
  // Indexed by Node::index.
  std::vector<Destination> destinations_;
  size_t stream_count_ = 0;
  // Both are indexed by Node::relay_group_index. The second has the end of the last batch with a chunk for the group.
  std::deque<RelayGroup> relay_groups_;
  std::vector<Lsn> relayed_lsns_;
  DistributorSelector selector_{context_.state.options};
  // Those that a distributor may not have delivered yet, even if they are complete. So a takeover leaves no hole.
  std::deque<BatchPointer> retained_batches_;
  size_t retained_bytes_ = 0;
  // The distribution batches that BuildOverdueChunks has yet to visit. Only SendBatch uses it, without a lock.
  std::deque<std::weak_ptr<const Batch>> deferred_batches_;
};

}  // namespace hexad::volume
