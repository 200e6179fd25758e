#include "volume/replica/redo_publisher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/append_frame.h"
#include "protocol/held_redo.h"
#include "runtime/fiber.h"
#include "runtime/injected_bug.h"

namespace hexad::volume {
namespace {

// Trades this much replica lag for fewer messages and fewer wakeups on every server.
constexpr Duration kMinFrameInterval = 2ms;
// A replica sends no report until it has the tail, so only this many silence timeouts end a stream that has stalled.
constexpr int kTailFrameTimeoutCount = 8;

}  // namespace

RedoPublisher::RedoPublisher(VolumeState& state, RedoBacklog& backlog, Callbacks callbacks)
    : state_(state),
      backlog_(backlog),
      callbacks_(std::move(callbacks)),
      tree_(state.options, std::bind_front(&RedoPublisher::ComputeLag, this)) {}

absl::Status RedoPublisher::ServeReplica(const pb::OpenRedoStream& request, Channel& channel) {
  Attachment attachment = AttachReplica(request);
  const Lsn position = Lsn::FromValue(attachment.message.position());
  absl::Status status = SendAttachment(channel, std::move(attachment));
  if (status.ok()) {
    spdlog::info("replica {:?} attached at LSN {}", request.replica(), position);
    PrefetchTracker prefetch_tracker(request.site());
    Event source_changed;
    const auto handle_source_change = [&] {
      source_changed.Notify();
      backlog_.NotifyDurability();
    };
    std::unique_lock lock(mutex_);
    ForwardingTree::Member& member = tree_.AddMember(request, position, handle_source_change, GetTime());
    lock.unlock();
    RunConcurrently(2, 2, [&](size_t index) {
      status.Update(index == 0 ? ReceiveReports(channel, member, prefetch_tracker)
                               : SendFrames(channel, member, prefetch_tracker, source_changed));
      channel.Close();
      handle_source_change();
    });
    lock.lock();
    tree_.RemoveMember(member, GetTime());
  }
  spdlog::warn("replica {:?} detached: {}", request.replica(), GetMessage(status));
  return absl::OkStatus();
}

RedoPublisher::Attachment RedoPublisher::AttachReplica(const pb::OpenRedoStream& request) {
  const std::scoped_lock lock(mutex_);
  // Holds the minimum read point where it is until the replica reports. This precedes reading the durable LSN, so the
  // minimum read point cannot have passed that.
  Replica& replica = replicas_[request.replica()];
  replica.site = request.site();
  replica.snapshots.bound = Lsn();
  replica.report_time = GetTime();
  backlog_.SetIsNeeded(true);
  const Lsn durable_lsn = state_.commit_lsn.GetLsn();
  const Lsn position = Lsn::FromValue(request.position());
  replica.position = backlog_.HasRedoAfter(position) && position <= durable_lsn ? position : durable_lsn;
  if (IsBugInjected("replica_attaches_at_readable_lsn") && position == Lsn()) {
    replica.position = state_.tail_index.GetReadableLsn(durable_lsn);
  }
  Attachment attachment;
  pb::ReplicaAttachment& message = attachment.message;
  message.set_position(replica.position.GetValue());
  // In the order of a read, so that the positions cover every record that the tail lacks.
  message.set_readable_lsn(state_.tail_index.GetReadableLsn(replica.position).GetValue());
  if (replica.position != position) attachment.tail = state_.tail_index.ListBatches(replica.position);
  message.set_tail_frame_count(attachment.tail.size());
  for (const Lsn lsn : state_.segment_positions.ListPositions()) message.add_segment_lsns(lsn.GetValue());
  return attachment;
}

absl::Status RedoPublisher::SendAttachment(Channel& channel, Attachment attachment) const {
  HEXAD_RETURN_IF_ERROR(channel.SendMessage(attachment.message, GetTime() + state_.options.silence_timeout));
  for (BatchPointer& batch : attachment.tail) {
    channel.BeginFrame().append(std::exchange(batch, nullptr)->encoded_chunks);
    channel.EndFrame();
    HEXAD_RETURN_IF_ERROR(channel.Flush(GetTime() + kTailFrameTimeoutCount * state_.options.silence_timeout));
  }
  return absl::OkStatus();
}

absl::Status RedoPublisher::SendFrames(Channel& channel, const ForwardingTree::Member& member,
                                       PrefetchTracker& prefetch_tracker, Event& source_changed) {
  pb::RedoSource source;
  TimePoint heartbeat_time;
  const auto queue_heartbeat = [&] {
    heartbeat_time = GetTime() + state_.options.heartbeat_period;
    source.set_distributed_lsn(callbacks_.get_distributed_lsn().GetValue());
    source.clear_prefetch_source();
    if (const Node* node = prefetch_tracker.SelectSource(
            source.forwarder_address().empty() ? callbacks_.list_prefetch_sources() : std::vector<const Node*>(),
            GetTime())) {
      source.mutable_prefetch_source()->set_name(node->name);
      source.mutable_prefetch_source()->set_address(node->GetClient()->GetAddress());
    }
    std::string& output = channel.BeginFrame();
    AppendControlHeader(output);
    source.AppendToString(&output);
    channel.EndFrame();
  };
  const auto handle_frame = [&] {
    // The next frame flushes it.
    if (GetTime() >= heartbeat_time) queue_heartbeat();
    const std::scoped_lock lock(mutex_);
    return member.source != nullptr;
  };
  while (true) {
    std::unique_lock lock(mutex_);
    const bool is_forwarded = member.source != nullptr;
    source.set_forwarder_address(is_forwarded ? member.source->request.forwarder_address() : "");
    const Lsn position = member.position;
    lock.unlock();
    queue_heartbeat();
    HEXAD_RETURN_IF_ERROR(channel.Flush(kNoDeadline));
    if (is_forwarded) {
      source_changed.Wait(heartbeat_time);
    } else {
      HEXAD_RETURN_IF_ERROR(
          backlog_.SendRedo(channel, position, kMinFrameInterval, /*should_stop=*/handle_frame, &prefetch_tracker));
    }
  }
}

Duration RedoPublisher::ComputeLag(Lsn position) const {
  if (position >= state_.commit_lsn.GetLsn()) return Duration::zero();
  if (!backlog_.HasRedoAfter(position)) return state_.options.silence_timeout;
  const TimePoint now = GetTime();
  return now - backlog_.FindArrivalTime(position).value_or(now);
}

absl::Status RedoPublisher::ReceiveReports(Channel& channel, ForwardingTree::Member& member,
                                           PrefetchTracker& prefetch_tracker) {
  pb::ReplicaReport report;
  while (true) {
    HEXAD_RETURN_IF_ERROR(channel.ReceiveMessage(report, GetTime() + 2 * state_.options.silence_timeout));
    if (is_stopped_) return absl::AbortedError("this server is no longer the writer");
    if (report.has_prefetched_range()) {
      prefetch_tracker.HandleReport(report.prefetched_range());
      continue;
    }
    const TimePoint now = GetTime();
    const std::scoped_lock lock(mutex_);
    tree_.HandleReport(member, report, now);
    Replica& replica = replicas_[member.request.replica()];
    replica.position = member.position;
    replica.snapshots = {.bound = Lsn::FromValue(report.snapshot_bound())};
    for (const uint64_t lsn : report.snapshots()) replica.snapshots.AddSnapshot(Lsn::FromValue(lsn));
    replica.report_time = now;
    replica.forwarder = member.source == nullptr ? "" : member.source->request.replica();
    if (report.previous_position() == report.position()) continue;
    if (const auto complete_time = backlog_.FindArrivalTime(Lsn::FromValue(report.previous_position()))) {
      replica.lags.RecordLatency(now, now - *complete_time);
    }
  }
}

bool RedoPublisher::IsRecent(const Replica& replica, TimePoint now) const {
  return now - replica.report_time < state_.options.replica_grace_period;
}

void RedoPublisher::AddSnapshots(uint32_t held_percent, SnapshotList& snapshots) const {
  const TimePoint now = GetTime();
  const std::scoped_lock lock(mutex_);
  for (const auto& [name, replica] : replicas_) {
    const bool is_recent = IsRecent(replica, now);
    if (!is_recent && now - replica.report_time >= state_.options.silent_replica_timeout) continue;
    for (const Lsn lsn : replica.snapshots.lsns) snapshots.AddSnapshot(lsn);
    if (is_recent || held_percent <= kLongSnapshotHeldPercent) snapshots.LowerBound(replica.snapshots.bound);
  }
}

std::string RedoPublisher::SelectLikelySuccessor() {
  const TimePoint now = GetTime();
  const std::scoped_lock lock(mutex_);
  const auto best = std::ranges::max_element(replicas_, {}, [&](const auto& entry) {
    const auto& [name, replica] = entry;
    return std::tuple(IsRecent(replica, now), replica.site != state_.options.site, name == likely_successor_);
  });
  return likely_successor_ = best != replicas_.end() && IsRecent(best->second, now) ? best->first : "";
}

void RedoPublisher::FillStatus(pb::ServerStatus& status) {
  const TimePoint now = GetTime();
  status.set_replica_bytes_sent(backlog_.GetSentBytes());
  const std::scoped_lock lock(mutex_);
  for (auto& [name, replica] : replicas_) {
    if (!IsRecent(replica, now)) continue;
    pb::ServerStatus::Replica& entry = *status.add_replicas();
    entry.set_name(name);
    entry.set_position(replica.position.GetValue());
    entry.set_forwarder(replica.forwarder);
    // A replica that does not advance records no sample. Its reported position may be one report period old.
    const std::chrono::duration<double, std::milli> current_lag =
        ComputeLag(replica.position) - state_.options.max_forwarding_lag / 2;
    entry.set_lag_p99_ms(std::max(replica.lags.GetQuantileMilliseconds(now, 0.99), current_lag.count()));
  }
}

}  // namespace hexad::volume
