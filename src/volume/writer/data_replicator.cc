#include "volume/writer/data_replicator.h"

#include <algorithm>

#include "protocol/log_segment.h"
#include "runtime/fiber.h"
#include "runtime/injected_bug.h"
#include "runtime/probe.h"
#include "runtime/spin_lock.h"

namespace hexad::volume {
namespace {

// Log nodes deliver a batch well within this time. After it, the writer builds the chunks that still lack a write
// quorum, and resends only those. That bounds what a reconnection has to build at once.
constexpr Duration kMaxDeferral = 500ms;
// Each dispatch does that for at most this many earlier batches, so that a large inherited log delays no new batch.
constexpr size_t kMaxOverdueBuildCount = 3;

}  // namespace

DataReplicator::DataReplicator(const Context& context, std::span<const Lsn> segment_lsns, const Callbacks& callbacks)
    : ChunkReplicator(context, DurabilityTracker(segment_lsns), callbacks) {
  if (!callbacks.handle_readable_batch) return;
  SetSiteDown(false);
  // Batches complete before the last third of the streams has connected. Those nodes would all have to ask their peers.
  tracker_.KeepTakenBatches(context.state.options.max_undurable_bytes);
  Spawn(context.state.distribution_loop, [this] {
    Sleep(context_.state.options.silence_timeout);
    const std::scoped_lock lock(mutex_);
    tracker_.KeepTakenBatches(0);
  });
}

void DataReplicator::AdoptRoutes(std::span<const RoutePointer> routes) {
  std::unique_lock dispatch_lock(dispatch_mutex_);
  std::unique_lock lock(mutex_);
  AddDestinations(routes);
  for (const RoutePointer& route : routes) {
    if (route->segment == segment_node_indexes_.size()) segment_node_indexes_.emplace_back();
    segment_node_indexes_[route->segment].clear();
    for (const Node* node : route->nodes) segment_node_indexes_[route->segment].push_back(node->index);
    AdoptRoute(route);
  }
  dispatch_lock.unlock();
  AdvanceBatches(std::move(lock));
}

void DataReplicator::AddDestinations(std::span<const RoutePointer> routes) {
  const VolumeOptions& options = context_.state.options;
  const std::vector<Node*> nodes = context_.state.topology.ListNodes();
  std::vector<const Node*> new_nodes;
  const auto add_node = [&](const Node* node) {
    if (std::exchange(destinations_[node->index].node, node) == nullptr) new_nodes.push_back(node);
  };
  const size_t known_count = destinations_.size();
  destinations_.resize(nodes.size());
  for (const Node* node : std::span(nodes).subspan(known_count)) {
    if (!node->IsLogNode()) add_node(node);
  }
  // A log node may have been removed, and added again as a data node.
  for (const RoutePointer& route : routes) std::ranges::for_each(route->nodes, add_node);

  // The groups are complete before any new stream runs.
  for (const Node* node : new_nodes) {
    while (node->relay_group_index >= relay_groups_.size()) {
      relay_groups_.emplace_back(
          context_.state.environment.GetNetwork(), options.silence_timeout,
          std::bind_front(&Topology::FindPreferredRelay, &context_.state.topology, relay_groups_.size(), kAppendRelay));
    }
    node->loop.Post([node, &group = relay_groups_[node->relay_group_index]] { group.AddNode(*node); });
  }
  relayed_lsns_.resize(relay_groups_.size());
  stream_count_ += new_nodes.size();
  if (stream_count_ >= options.min_relayed_node_count) std::ranges::for_each(relay_groups_, &RelayGroup::Enable);
  for (const Node* node : new_nodes) {
    destinations_[node->index].stream = &AddStream(*node, node->loop, relay_groups_[node->relay_group_index]);
  }
  // Without the log segment, commits wait for these streams.
  if (!new_nodes.empty() && UsesLogSegment(context_.volume_epoch)) ScheduleStreams();
}

void DataReplicator::ScheduleStreams() {
  const VolumeOptions& options = context_.state.options;
  frame_interval_ = FrameSchedule::ComputeInterval(stream_count_, options.data_frame_spacing, options.heartbeat_period);
  for (const Destination& destination : destinations_) {
    if (destination.stream == nullptr) continue;
    destination.node->loop.Post(
        [stream = destination.stream, interval = frame_interval_] { stream->SetSchedule(interval); });
  }
}

size_t DataReplicator::SendBatch(const BatchPointer& batch) {
  std::unique_lock tracker_lock = LockWithSpinning(mutex_);
  tracker_.AddBatch(batch);
  AdvanceBatches(std::move(tracker_lock));

  const std::vector<EventLoop*>& loops = context_.state.topology.GetNetworkLoops();
  std::vector<std::vector<Delivery>> deliveries(loops.size());
  size_t message_count = 0;
  bool has_subscriber = false;
  std::vector<ChunkRange> sent_locations;
  std::unique_lock lock(dispatch_mutex_);
  // Most copies have an inherited batch already.
  const bool is_inherited = batch->end.GetEpoch() < context_.volume_epoch.epoch();
  const auto has_chunk = [&](const Node& node, SegmentId segment) {
    const std::unique_lock acknowledgement_lock = LockWithSpinning(mutex_);
    return tracker_.GetAcknowledgedLsn(segment, node) >= batch->end;
  };
  for (const ChunkRange& location : batch->chunks) {
    for (const uint32_t node_index : segment_node_indexes_[location.segment]) {
      auto& [node, stream, dispatched_lsn] = destinations_[node_index];
      if (selector_.GetDeliveredLsn(node_index)) {
        dispatched_lsn = batch->end;
        has_subscriber = true;
        continue;
      }
      // Its next connection starts with the missing chunks, and the tracker has this batch.
      if (batch->deferred_chunks != nullptr &&
          (!stream->IsConnected() || (is_inherited && has_chunk(*node, location.segment)))) {
        dispatched_lsn = batch->end;
        continue;
      }
      deliveries[node->loop_index].push_back({stream, &location});
      if (batch->deferred_chunks != nullptr) sent_locations.push_back(location);
      if (std::exchange(dispatched_lsn, batch->end) != batch->end &&
          (!stream->IsRelayed() || std::exchange(relayed_lsns_[node->relay_group_index], batch->end) != batch->end)) {
        ++message_count;
      }
    }
  }
  if (has_subscriber) RetainBatch(batch);
  lock.unlock();
  batch->BuildChunks(sent_locations);
  for (size_t index = 0; index < loops.size(); ++index) {
    if (deliveries[index].empty()) continue;
    loops[index]->Post([batch, deliveries = std::move(deliveries[index])] {
      for (const Delivery& delivery : deliveries) delivery.stream->QueueChunk(batch->GetChunk(*delivery.chunk));
    });
  }
  if (batch->deferred_chunks != nullptr) {
    deferred_batches_.push_back(batch);
    BuildOverdueChunks();
  }
  return message_count;
}

void DataReplicator::BuildOverdueChunks() {
  const TimePoint max_append_time = GetTime() - kMaxDeferral;
  for (size_t count = 0; count < kMaxOverdueBuildCount && !deferred_batches_.empty(); deferred_batches_.pop_front()) {
    const BatchPointer batch = deferred_batches_.front().lock();
    if (batch == nullptr) continue;
    if (batch->append_time > max_append_time) return;
    std::unique_lock lock = LockWithSpinning(mutex_);
    const std::vector<ChunkRange> locations = tracker_.NarrowBatch(batch->end);
    lock.unlock();
    batch->BuildChunks(locations);
    ++count;
  }
}

void DataReplicator::RetainBatch(const BatchPointer& batch) {
  while (retained_bytes_ > context_.state.options.max_undurable_bytes) DropRetainedBatch();
  retained_batches_.push_back(batch);
  retained_bytes_ += batch->deferred_chunks->GetLogBytes();
}

void DataReplicator::DropRetainedBatch() {
  retained_bytes_ -= retained_batches_.front()->deferred_chunks->GetLogBytes();
  retained_batches_.pop_front();
}

void DataReplicator::SelectDistributors(std::span<const Node* const> candidates) {
  const std::scoped_lock lock(dispatch_mutex_);
  selector_.BeginPass(candidates, frame_interval_);
  std::vector<Lsn> takeover_lsns;
  Lsn min_delivered_lsn = Lsn::GetMax();
  for (const auto& [node, stream, dispatched_lsn] : destinations_) {
    if (stream == nullptr) continue;
    if (const std::optional<Lsn> takeover_lsn = selector_.UpdateNode(*node, *stream, dispatched_lsn)) {
      RecordProbe("volume.distribution_takeover");
      takeover_lsns.resize(destinations_.size(), Lsn::GetMax());
      if (stream->IsConnected()) takeover_lsns[node->index] = *takeover_lsn;
    }
    const Lsn delivered_lsn = selector_.GetDeliveredLsn(node->index).value_or(dispatched_lsn);
    if (delivered_lsn < dispatched_lsn) min_delivered_lsn = std::min(min_delivered_lsn, delivered_lsn);
  }
  if (!takeover_lsns.empty()) SendRetainedChunks(takeover_lsns);
  while (!retained_batches_.empty() && retained_batches_.front()->end <= min_delivered_lsn) DropRetainedBatch();
}

void DataReplicator::SendRetainedChunks(std::span<const Lsn> after_lsns) {
  std::map<size_t, std::vector<ChunkSelection>> selections_by_node;
  for (const BatchPointer& batch : retained_batches_) {
    for (const ChunkRange& location : batch->chunks) {
      for (const uint32_t node_index : segment_node_indexes_[location.segment]) {
        if (batch->end <= after_lsns[node_index]) continue;
        std::vector<ChunkSelection>& selections = selections_by_node[node_index];
        if (selections.empty() || selections.back().batch != batch) selections.push_back({batch});
        selections.back().locations.push_back(location);
      }
    }
  }
  for (auto& [node_index, node_selections] : selections_by_node) {
    AppendStream& stream = *destinations_[node_index].stream;
    stream.GetLoop().Post([&stream, selections = std::move(node_selections)] {
      for (const auto& [batch, locations] : selections) {
        batch->BuildChunks(locations);
        for (const ChunkRange& location : locations) {
          // With few nodes, they can exceed a queue.
          const std::string_view chunk = batch->GetChunk(location);
          stream.RaiseQueueLimit(chunk.size());
          stream.QueueChunk(chunk);
        }
      }
    });
  }
}

void DataReplicator::SetSiteDown(bool is_site_down) {
  std::unique_lock lock(mutex_);
  tracker_.SetReadableSiteCount(is_site_down || IsBugInjected("readable_in_one_site") ? 1 : 2);
  AdvanceBatches(std::move(lock));
}

std::optional<Lsn> DataReplicator::CollectMissingChunks(const Node& node, Lsn after_lsn, std::string& output) {
  std::unique_lock lock(mutex_);
  const std::vector<ChunkSelection> selections =
      tracker_.ListMissingChunks(node, after_lsn, FindStream(node)->GetSubscriptionReport().GetResendLimit());
  // Reads need `mutex_`.
  lock.unlock();
  return AppendSelectedChunks(selections, context_.state.options.max_queue_bytes / 2 + 1, output);
}

MemberSet DataReplicator::GetMembersAt(const Route& route, Lsn lsn) const {
  const std::unique_lock lock = LockWithSpinning(mutex_);
  return tracker_.GetMembersAt(route, lsn);
}

}  // namespace hexad::volume
