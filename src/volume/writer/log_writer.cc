#include "volume/writer/log_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/cuts.h"
#include "runtime/fiber.h"
#include "runtime/injected_bug.h"
#include "runtime/probe.h"
#include "runtime/spin_lock.h"

namespace hexad::volume {
namespace {

// Pending redo without progress for this many silence timeouts refuses writes. Availability::DescribeRefusal names it.
constexpr int kStallTimeoutCount = 4;
// Writes wait while the oldest pending batch is this many silence timeouts old. On slow storage, a bound on bytes alone
// admits more than can become durable before its commits time out, and their retries then keep the queue full.
constexpr int kMaxBacklogTimeoutCount = 2;
// With this many batches in flight, the interval grows with the latency. Further batches would shorten a commit by
// little, and where the latency comes from a queue of packets they would lengthen it.
constexpr int kMinBatchCountForPacing = 3;
constexpr Duration kMaxSustainedLatency = 30ms;

bool IsBacklogTooOld(const DurabilityTracker& tracker, const VolumeOptions& options) {
  const Batch* oldest = tracker.GetOldestBatch();
  return oldest != nullptr && GetTime() - oldest->append_time > kMaxBacklogTimeoutCount * options.silence_timeout;
}

}  // namespace

LogWriter::LogWriter(VolumeState& state, RecoveredLog log, SiteSilence inherited_silence, LeadershipRounds& rounds,
                     Callbacks callbacks)
    : state_(state),
      volume_epoch_(std::move(log.volume_epoch)),
      inherited_silence_(std::move(inherited_silence)),
      rounds_(rounds),
      callbacks_(std::move(callbacks)),
      buffer_(state.environment.GetClock(), GetOpenedLsn(volume_epoch_), log.segment_lsns,
              state.options.max_batch_bytes),
      tracker_(log.segment_lsns),
      sealed_lsn_(GetOpenedLsn(volume_epoch_)),
      complete_lsn_(GetOpenedLsn(volume_epoch_)) {
  Spawn(*state.topology.GetNetworkLoops().front(), [this] { RunSealer(); });
}

void LogWriter::AdoptRoutes(const std::vector<RoutePointer>& routes) {
  const std::vector<Node*> nodes = state_.topology.ListNodes();
  std::unique_lock dispatch_lock(dispatch_mutex_);
  std::unique_lock lock(mutex_);
  // A node that joins later is presumed reachable, so that segments placed on it do not refuse writes for a moment.
  const bool is_presumed_reachable = !streams_.empty();
  const VolumeOptions& options = state_.options;
  const std::span new_nodes = std::span(nodes).subspan(streams_.size());
  // The groups are complete before any new stream runs.
  for (const Node* node : new_nodes) {
    if (node->relay_group_index == relay_groups_.size())
      relay_groups_.emplace_back(state_.environment.GetNetwork(), options.silence_timeout);
    node->loop.Post([node, &group = relay_groups_[node->relay_group_index]] { group.AddNode(*node); });
  }
  if (nodes.size() >= options.min_relayed_node_count) std::ranges::for_each(relay_groups_, &RelayGroup::Enable);
  for (const Node* node : new_nodes) {
    Semaphore& attempts =
        connection_attempts_by_site_.try_emplace(node->site, options.max_connection_attempts_per_site).first->second;
    const TimePoint silent_since = is_presumed_reachable ? kNoDeadline : inherited_silence_.GetSilenceStart(node->site);
    streams_.push_back(std::make_unique<AppendStream>(state_.environment.GetNetwork(), *node, volume_epoch_, options,
                                                      silent_since, attempts, relay_groups_[node->relay_group_index],
                                                      static_cast<AppendStream::Owner&>(*this)));
    destinations_.push_back({node, streams_.back().get()});
  }
  relayed_lsns_.resize(relay_groups_.size());
  for (const RoutePointer& route : routes) {
    if (route->segment == routes_.size()) routes_.emplace_back();
    routes_[route->segment] = route;
    segment_node_indexes_.resize(routes_.size());
    segment_node_indexes_[route->segment].clear();
    for (const Node* node : route->nodes) segment_node_indexes_[route->segment].push_back(node->index);
    tracker_.SetRoute(route);
  }
  segment_count_.store(static_cast<uint32_t>(routes_.size()), std::memory_order_release);
  dispatch_lock.unlock();
  if (!routes.empty()) health_changed_.Notify();
  AdvanceDurablePoints(std::move(lock));
}

uint64_t LogWriter::GetUndurableBytes() const {
  // In this order, so that the difference is never negative.
  const uint64_t complete_bytes = complete_bytes_;
  return buffer_.GetAppendedBytes() - complete_bytes;
}

absl::Status LogWriter::GetRefusal() const {
  if (!stop_reason_.empty()) return absl::UnavailableError(stop_reason_);
  if (availability_.IsBlocked()) return absl::UnavailableError(availability_.DescribeRefusal());
  if (availability_.space_level == pb::SPACE_EXHAUSTED)
    return absl::ResourceExhaustedError(availability_.DescribeSpaceShortage());
  return absl::OkStatus();
}

absl::Status LogWriter::CheckSpace() {
  if (!is_refusing_growth_.load(std::memory_order_relaxed)) [[likely]] {
    return absl::OkStatus();
  }
  const std::scoped_lock lock(mutex_);
  if (availability_.space_level == pb::SPACE_SUFFICIENT) return absl::OkStatus();
  RecordProbe("volume.growth_refused");
  return absl::ResourceExhaustedError(availability_.DescribeSpaceShortage());
}

absl::Status LogWriter::CheckWriteAvailability() {
  if (!is_refusing_.load(std::memory_order_relaxed)) [[likely]] {
    return absl::OkStatus();
  }
  const std::scoped_lock lock(mutex_);
  return GetRefusal();
}

absl::Status LogWriter::AdmitWrite(TimePoint deadline) {
  if (is_admitting_freely_.load(std::memory_order_relaxed)) [[likely]] {
    return absl::OkStatus();
  }
  std::unique_lock lock(mutex_);
  while (true) {
    HEXAD_RETURN_IF_ERROR(GetRefusal());
    if (GetUndurableBytes() <= state_.options.max_undurable_bytes && !IsBacklogTooOld(tracker_, state_.options)) {
      is_admitting_freely_ = true;
      return absl::OkStatus();
    }
    HEXAD_RETURN_IF_ERROR(CheckCanSuspend());
    RecordProbe("volume.backpressure");
    if (!admission_changed_.Wait(lock, deadline)) {
      return absl::DeadlineExceededError("storage did not accept the earlier redo in time");
    }
  }
}

Lsn LogWriter::Append(const RedoTransaction& transaction) {
  const Lsn first_lsn = buffer_.Append(transaction);
  if (GetUndurableBytes() > state_.options.max_undurable_bytes) is_admitting_freely_ = false;
  return first_lsn;
}

void LogWriter::StopAdmission(std::string reason) {
  const std::scoped_lock lock(mutex_);
  stop_reason_ = std::move(reason);
  is_refusing_ = true;
  is_admitting_freely_ = false;
  admission_changed_.NotifyAll();
}

void LogWriter::StopStreams() {
  const std::scoped_lock lock(dispatch_mutex_);
  for (const Destination& destination : destinations_) {
    destination.node->loop.Post([stream = destination.stream] { stream->Stop(); });
  }
}

Duration LogWriter::ComputeBatchInterval(size_t message_count) const {
  const VolumeOptions& options = state_.options;
  const Duration min_interval = options.message_interval * message_count;
  if (tracker_.GetOldestBatch() == nullptr) return min_interval;
  if (message_count < options.min_wide_message_count) {
    const Duration max_interval =
        tracker_.GetBatchCount() < kMinBatchCountForPacing
            ? options.max_batch_interval
            : std::max(options.max_batch_interval, sustained_latency_ / kMinBatchCountForPacing);
    return std::max(min_interval, std::min(smoothed_latency_ / options.batches_per_round_trip, max_interval));
  }
  // The latency includes the wait for the seal, so half of it keeps about one batch in flight
  // (journal/decisions/scale.md).
  return std::max(min_interval,
                  std::min<Duration>(smoothed_latency_ / 2, options.max_message_interval * message_count));
}

// A batch is sealed as soon as a record is waiting, unless the previous batch was too recent. So an idle volume adds
// no delay, and a busy one sends batches that grow with the load.
void LogWriter::RunSealer() {
  const VolumeOptions& options = state_.options;
  TimePoint last_seal_time = TimePoint::min();
  size_t last_message_count = 0;
  bool is_backlogged = false;
  while (true) {
    buffer_.WaitForRecords();
    std::unique_lock lock(mutex_);
    // Half a queue, so that a node which completes the quorum never overflows its own.
    while (sealed_bytes_ - complete_bytes_ > options.max_queue_bytes / 2) window_opened_.Wait(lock);
    const Duration interval = ComputeBatchInterval(last_message_count);
    lock.unlock();
    if (is_backlogged) {
      Yield();
    } else if (GetTime() < last_seal_time + interval) {
      SleepUntil(last_seal_time + interval);
    }
    last_seal_time = GetTime();
    const BatchPointer batch = buffer_.SealBatch();
    is_backlogged = buffer_.HasUnsealedRecords();
    last_message_count = DispatchBatch(batch);
  }
}

size_t LogWriter::DispatchBatch(const BatchPointer& batch) {
  {
    const std::scoped_lock lock(mutex_);
    batch_rounds_.push_back(rounds_.BeginRound());
    sealed_lsn_ = batch->end;
    tracker_.AddBatch(batch);
    if (IsBugInjected("replica_above_vdl")) callbacks_.handle_complete_batch(batch);
    if (IsBugInjected("replica_above_vdl")) callbacks_.handle_durability();
    sealed_bytes_ += batch->record_bytes;
  }
  const std::vector<EventLoop*>& loops = state_.topology.GetNetworkLoops();
  std::vector<std::vector<Delivery>> deliveries(loops.size());
  size_t message_count = 0;
  std::unique_lock lock(dispatch_mutex_);
  for (const Batch::ChunkRange& location : batch->chunks) {
    for (const uint32_t node_index : segment_node_indexes_[location.segment]) {
      auto& [node, stream, dispatched_lsn] = destinations_[node_index];
      deliveries[node->loop_index].push_back({stream, batch->GetChunk(location)});
      if (std::exchange(dispatched_lsn, batch->end) != batch->end &&
          (!stream->IsRelayed() || std::exchange(relayed_lsns_[node->relay_group_index], batch->end) != batch->end)) {
        ++message_count;
      }
    }
  }
  lock.unlock();
  for (size_t index = 0; index < loops.size(); ++index) {
    if (deliveries[index].empty()) continue;
    loops[index]->Post([batch, deliveries = std::move(deliveries[index])] {
      for (const Delivery& delivery : deliveries) delivery.stream->QueueChunk(delivery.chunk);
    });
  }
  return message_count;
}

AppendFrame LogWriter::GetFrameHeader() {
  // In this order, so that the minimum read point is at most the durable LSN.
  const Lsn min_read_point = min_read_point_;
  return {state_.commit_lsn.GetLsn(), min_read_point, {}};
}

void LogWriter::CollectMissingChunks(const Node& node, std::string& output) {
  const std::scoped_lock lock(mutex_);
  tracker_.CollectMissingChunks(node, output);
}

pb::VerificationTargets LogWriter::ListVerificationTargets(const Node& node) {
  const std::scoped_lock lock(mutex_);
  return tracker_.ListVerificationTargets(node);
}

void LogWriter::HandleReply(const Node& node, const pb::AppendReply& reply) {
  if (reply.copies().empty()) return;
  std::unique_lock lock = LockWithSpinning(mutex_);
  const bool is_topology_current = tracker_.RecordReply(node, reply);
  AdvanceDurablePoints(std::move(lock));
  if (!is_topology_current) state_.metadata.RequestRefresh();
}

void LogWriter::HandleDisconnection(const Node& node) {
  const std::scoped_lock lock(mutex_);
  tracker_.DiscardAcknowledgements(node);
}

void LogWriter::AdvanceDurablePoints(std::unique_lock<std::mutex> lock) {
  BatchPointer batch = tracker_.TakeCompleteBatch();
  if (batch == nullptr) return;
  const TimePoint now = GetTime();
  last_completion_time_ = now;
  Lsn durable_lsn;
  uint64_t round = 0;
  for (; batch != nullptr; batch = tracker_.TakeCompleteBatch()) {
    round = batch_rounds_.front();
    batch_rounds_.pop_front();
    complete_lsn_ = batch->end;
    complete_bytes_ += batch->record_bytes;
    if (batch->ends_transaction) durable_lsn = batch->end;
    state_.segment_positions.RaisePositions(batch->chunks, batch->end);
    if (!IsBugInjected("replica_above_vdl")) callbacks_.handle_complete_batch(batch);
    const Duration latency = now - batch->append_time;
    commit_latencies_.RecordLatency(now, latency);
    smoothed_latency_ += (latency - smoothed_latency_) / 8;
    const Duration sample = std::min(latency, kMaxSustainedLatency);
    sustained_latency_ = std::min(sample, sustained_latency_ + (sample - sustained_latency_) / 32);
  }
  window_opened_.NotifyAll();
  if (GetUndurableBytes() <= state_.options.max_undurable_bytes) admission_changed_.NotifyAll();
  lock.unlock();
  state_.commit_lsn.Raise(durable_lsn);
  rounds_.CompleteRound(round);
  callbacks_.handle_durability();
}

Availability LogWriter::MonitorNodes(Duration period) {
  health_changed_.Wait(GetTime() + period);
  const TimePoint now = GetTime();
  std::unique_lock lock(mutex_);
  ResendIfStuck(now);
  if (IsBacklogTooOld(tracker_, state_.options)) is_admitting_freely_ = false;
  const std::vector<RoutePointer> routes = routes_;
  std::vector<MemberSet> unusable_members(routes.size());
  for (SegmentId segment = 0; segment < routes.size(); ++segment) {
    unusable_members[segment] = tracker_.GetUnusableMembers(segment);
  }
  std::vector<NodeHealth> health(streams_.size());
  std::ranges::transform(streams_, health.begin(), &AppendStream::GetHealth);
  lock.unlock();

  Availability availability =
      EvaluateAvailability(routes, unusable_members, health, now - state_.options.extended_silence_timeout);
  // A node that counts as answering may have been silent for almost `silence_timeout`.
  if (!routes.empty()) {
    for (const Node* node : routes.front()->nodes) {
      availability.site_silence.RecordSilence(node->site, now - state_.options.silence_timeout);
    }
  }

  lock.lock();
  // Full disks explain a stall, and another writer would not end it.
  if (const Batch* oldest = tracker_.GetOldestBatch(); oldest && availability.space_level != pb::SPACE_EXHAUSTED) {
    availability.is_stalled = now - std::max(oldest->append_time, last_completion_time_) >
                              kStallTimeoutCount * state_.options.silence_timeout;
  }
  const bool has_space = availability.space_level == pb::SPACE_SUFFICIENT;
  if (availability.space_level != availability_.space_level) {
    spdlog::warn("{}", has_space ? "disk space no longer restricts writes" : availability.DescribeSpaceShortage());
  }
  availability_ = availability;
  is_refusing_ = !GetRefusal().ok();
  is_refusing_growth_ = !has_space;
  if (is_refusing_) {
    is_admitting_freely_ = false;
    admission_changed_.NotifyAll();
  }
  return availability;
}

void LogWriter::ResendIfStuck(TimePoint now) {
  const Batch* oldest = tracker_.GetOldestBatch();
  if (oldest == nullptr || now - std::max(oldest->append_time, last_resend_time_) < state_.options.heartbeat_period) {
    return;
  }
  RecordProbe("volume.resend");
  last_resend_time_ = now;
  // Collecting one node's chunks visits every pending chunk, which is too slow to do for hundreds of nodes.
  const std::vector<Node*> nodes = state_.topology.ListNodes();
  for (const size_t index : tracker_.ListLaggingNodes()) {
    nodes[index]->loop.Post([stream = streams_[index].get()] { stream->ResendIfIdle(); });
  }
}

MemberSet LogWriter::GetMembersAt(const Route& route, Lsn lsn) const {
  const std::unique_lock lock = LockWithSpinning(mutex_);
  return tracker_.GetMembersAt(route, lsn);
}

uint32_t LogWriter::GetHeldPercent() const {
  const std::scoped_lock lock(mutex_);
  if (availability_.needs_held_space) return 100;
  uint32_t held_percent = 0;
  for (const auto& stream : streams_) held_percent = std::max(held_percent, stream->GetHealth().held_percent);
  return held_percent;
}

void LogWriter::FillStatus(pb::ServerStatus& status) {
  const TimePoint now = GetTime();
  const std::scoped_lock lock(mutex_);
  status.set_last_lsn(GetLastLsn().GetValue());
  status.set_complete_lsn(complete_lsn_.GetValue());
  status.set_min_read_point(min_read_point_.load().GetValue());
  status.set_write_refusal(stop_reason_.empty() ? availability_.DescribeRefusal() : stop_reason_);
  if (is_refusing_growth_) status.set_growth_refusal(availability_.DescribeSpaceShortage());
  status.mutable_blocked_segments()->Add(availability_.blocked_segments.begin(), availability_.blocked_segments.end());
  for (const std::string& node : availability_.unreachable_nodes) status.add_unreachable_nodes(node);
  for (const auto& stream : streams_) {
    status.set_redo_bytes_sent(status.redo_bytes_sent() + stream->GetSentBytes());
    status.set_append_messages_sent(status.append_messages_sent() + stream->GetSentFrameCount());
  }
  status.set_transaction_count(buffer_.GetTransactionCount());
  status.set_record_count(GetLastLsn().GetCounter());
  status.set_undurable_bytes(GetUndurableBytes());
  status.set_commit_p50_ms(commit_latencies_.GetQuantileMilliseconds(now, 0.5));
  status.set_commit_p99_ms(commit_latencies_.GetQuantileMilliseconds(now, 0.99));
}

}  // namespace hexad::volume
