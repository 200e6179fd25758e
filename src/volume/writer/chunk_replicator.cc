#include "volume/writer/chunk_replicator.h"

#include <algorithm>

#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "runtime/spin_lock.h"

namespace hexad::volume {

AppendStream& ChunkReplicator::AddStream(const Node& node, EventLoop& loop, RelayGroup& relay_group) {
  const VolumeOptions& options = context_.state.options;
  Semaphore& attempts =
      connection_attempts_by_site_.try_emplace(node.site, options.max_connection_attempts_per_site).first->second;
  // A node that joins later is presumed reachable, so that segments placed on it do not refuse writes for a moment.
  const bool is_presumed_reachable = !routes_.empty() || context_.fenced_nodes.contains(&node);
  const TimePoint silent_since =
      is_presumed_reachable ? kNoDeadline : context_.inherited_silence.GetSilenceStart(node.site);
  if (node.index >= streams_.size()) streams_.resize(node.index + 1);
  streams_[node.index] = std::make_unique<AppendStream>(context_.state.environment.GetNetwork(), loop, node,
                                                        context_.volume_epoch, options, silent_since, attempts,
                                                        relay_group, static_cast<AppendStream::Owner&>(*this));
  return *streams_[node.index];
}

void ChunkReplicator::AdoptRoute(const RoutePointer& route) {
  const size_t index = DurabilityTracker::GetIndex(route->segment);
  if (index == routes_.size()) routes_.emplace_back();
  routes_[index] = route;
  tracker_.SetRoute(route);
}

void ChunkReplicator::StopStreams() {
  const std::scoped_lock lock(mutex_);
  is_stopped_ = true;
  for (const auto& stream : streams_) {
    if (stream != nullptr) stream->GetLoop().Post([stream = stream.get()] { stream->Stop(); });
  }
}

pb::VerificationTargets ChunkReplicator::ListVerificationTargets(const Node& node) {
  const std::scoped_lock lock(mutex_);
  return tracker_.ListVerificationTargets(node);
}

void ChunkReplicator::HandleReply(const Node& node, const pb::AppendReply& reply) {
  if (reply.copies().empty()) return;
  std::unique_lock lock = LockWithSpinning(mutex_);
  const bool is_topology_current = tracker_.RecordReply(node, reply);
  HandleAcknowledgement();
  AdvanceBatches(std::move(lock));
  if (!is_topology_current) context_.state.metadata.RequestRefresh();
}

void ChunkReplicator::HandleDisconnection(const Node& node) {
  const std::scoped_lock lock(mutex_);
  tracker_.DiscardAcknowledgements(node);
}

// Until the streams have all had their turns, a tenth of the copies would lack a batch that two sites have, and would
// refuse reads. By the time of its write quorum hardly any does.
void ChunkReplicator::AdvanceReadableBatches(TimePoint now) {
  const TimePoint max_append_time = now - 2 * frame_interval_;
  while (const BatchPointer batch = tracker_.TakeReadableBatch(max_append_time))
    callbacks_.handle_readable_batch(batch);
}

void ChunkReplicator::AdvanceBatches(std::unique_lock<std::mutex> lock) {
  AdvanceReadableBatches(GetTime());
  BatchPointer batch = tracker_.TakeCompleteBatch();
  if (batch == nullptr) return;
  for (; batch != nullptr; batch = tracker_.TakeCompleteBatch()) callbacks_.handle_complete_batch(batch);
  lock.unlock();
  if (callbacks_.handle_progress) callbacks_.handle_progress();
}

void ChunkReplicator::ResendIfStuck() {
  const TimePoint now = GetTime();
  const std::scoped_lock lock(mutex_);
  // No further acknowledgement may come.
  AdvanceReadableBatches(now);
  const Batch* oldest = tracker_.GetOldestBatch();
  if (oldest == nullptr || now - std::max(oldest->append_time + frame_interval_, last_resend_time_) <
                               context_.state.options.heartbeat_period) {
    return;
  }
  RecordProbe("volume.resend");
  last_resend_time_ = now;
  std::vector<Lsn> resend_limits;
  resend_limits.reserve(streams_.size());
  for (const auto& stream : streams_) {
    resend_limits.push_back(stream == nullptr ? Lsn() : stream->GetSubscriptionReport().GetResendLimit());
  }
  // A copy that is behind PGCL usually has the pending chunks after a hole, as when its site has returned. Resending
  // only shows it a hole that it has not noticed, which is urgent if commits wait.
  const bool includes_copies_behind =
      !callbacks_.handle_readable_batch ||
      now - std::max(oldest->append_time, last_full_resend_time_) >= context_.state.options.silence_timeout;
  if (includes_copies_behind) last_full_resend_time_ = now;
  // Collecting one node's chunks visits every pending chunk, which is too slow to do for hundreds of nodes. All of them
  // lack a batch that is about to be queued.
  for (const size_t index : tracker_.ListLaggingNodes(now - context_.state.options.heartbeat_period, resend_limits,
                                                      includes_copies_behind)) {
    streams_[index]->GetLoop().Post([stream = streams_[index].get()] { stream->ResendIfIdle(); });
  }
}

TimePoint ChunkReplicator::FindIntactTime() const {
  const std::scoped_lock lock(mutex_);
  TimePoint intact_time = TimePoint::max();
  for (const RoutePointer& route : routes_) {
    const MemberSet members = tracker_.GetConnectedMembersAtPgcl(route->segment);
    TimePoint reply_time = TimePoint::min();
    for (size_t index = 0; index < route->nodes.size(); ++index) {
      if ((members & GetMemberBit(index)) == 0) continue;
      reply_time = std::max(reply_time, FindStream(*route->nodes[index])->GetReplyTime());
    }
    intact_time = std::min(intact_time, reply_time);
  }
  return std::min(intact_time, GetTime());
}

void ChunkReplicator::CollectState(ReplicationState& state) const {
  const std::scoped_lock lock(mutex_);
  for (const RoutePointer& route : routes_) {
    state.routes.push_back(route);
    state.unusable_members.push_back(tracker_.GetUnusableMembers(route->segment));
  }
  state.health.resize(std::max(state.health.size(), streams_.size()));
  for (size_t index = 0; index < streams_.size(); ++index) {
    if (streams_[index] != nullptr) state.health[index] = streams_[index]->GetHealth();
  }
}

uint32_t ChunkReplicator::GetHeldPercent() const {
  const std::scoped_lock lock(mutex_);
  uint32_t held_percent = 0;
  for (const auto& stream : streams_) {
    if (stream != nullptr) held_percent = std::max(held_percent, stream->GetHealth().held_percent);
  }
  return held_percent;
}

bool ChunkReplicator::IsPinRequested() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(streams_,
                             [](const auto& stream) { return stream != nullptr && stream->IsPinRequested(); });
}

void ChunkReplicator::FillStatus(pb::ServerStatus& status) const {
  const std::scoped_lock lock(mutex_);
  for (const auto& stream : streams_) {
    if (stream == nullptr) continue;
    status.set_redo_bytes_sent(status.redo_bytes_sent() + stream->GetSentBytes());
    status.set_append_messages_sent(status.append_messages_sent() + stream->GetSentFrameCount());
  }
}

}  // namespace hexad::volume
