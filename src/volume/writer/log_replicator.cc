#include "volume/writer/log_replicator.h"

#include <algorithm>

#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "runtime/spin_lock.h"

namespace hexad::volume {
namespace {

// How often within `spare_delay` the progress of pending batches is checked. Twice as often as a pause begins.
constexpr int kProgressCheckCount = 4;
constexpr int kPauseSampleCount = 32;
// After a pause of this many `spare_delay`, every spare is fed: both primaries of two sites may have stalled.
constexpr int kLongPauseDelayCount = 5;
// Forwarding ends this many `spare_duration` after the rate has fallen.
constexpr int kForwardingDurationCount = 3;
// Replicas prefetch from this multiple of `min_forwarded_log_rate` on. Below it, their lag matters more than the bytes.
constexpr double kPrefetchRateFactor = 1.5;

Lsn GetEnd(const BatchPointer& batch) { return batch->end; }

}  // namespace

LogReplicator::LogReplicator(const Context& context, EventLoop& loop, Lsn log_end_lsn,
                             std::span<const BatchPointer> kept_batches, Callbacks callbacks)
    : ChunkReplicator(context, DurabilityTracker(log_end_lsn), std::move(callbacks)),
      loop_(loop),
      relay_group_(context.state.environment.GetNetwork(), context.state.options.silence_timeout),
      retained_batches_(kept_batches.begin(), kept_batches.end()) {}

void LogReplicator::AdoptLogRoute(const RoutePointer& route) {
  std::unique_lock lock(mutex_);
  std::vector<Member> earlier_members = std::exchange(members_, {});
  for (const Node* node : route->nodes) {
    AppendStream* stream = FindStream(*node);
    const auto earlier = std::ranges::find(earlier_members, node, &Member::node);
    members_.push_back(
        earlier != earlier_members.end()
            ? *earlier
            : Member{node, stream != nullptr ? stream : &AddStream(*node, SelectLoop(*node), relay_group_)});
  }
  for (Member& member : earlier_members) {
    if (std::ranges::count(route->nodes, member.node) == 0) member.forwarded_feed.SetSource(nullptr, *member.stream);
  }
  AdoptRoute(route);
  if (std::exchange(route_, route) == nullptr) Spawn(loop_, [this] { RunSelection(); });
  selection_due_.Notify();
  AdvanceBatches(std::move(lock));
}

EventLoop& LogReplicator::SelectLoop(const Node& node) {
  const auto& loops = context_.state.log_loops;
  return *site_loops_.try_emplace(node.site, loops[site_loops_.size() % loops.size()]).first->second;
}

size_t LogReplicator::SendBatch(const BatchPointer& batch) {
  const std::unique_lock lock = LockWithSpinning(mutex_);
  tracker_.AddBatch(batch);
  retained_batches_.push_back(batch);
  rate_bytes_ += batch->chunks.front().size;
  if (oldest_pending_lsn_ == Lsn()) selection_due_.Notify();
  size_t message_count = 0;
  for (EventLoop* loop : context_.state.log_loops) {
    absl::InlinedVector<AppendStream*, 3> streams;
    for (const Member& member : members_) {
      if (member.is_direct && &member.stream->GetLoop() == loop) streams.push_back(member.stream);
    }
    message_count += streams.size();
    if (streams.empty()) continue;
    loop->Post([batch, streams = std::move(streams)] {
      for (AppendStream* stream : streams) stream->QueueChunk(batch->GetChunk(batch->chunks.front()));
    });
  }
  return message_count;
}

void LogReplicator::ReleaseBatches(Lsn lsn) {
  if (!context_.state.options.uses_distributors) return;
  pb::DistributionControl control;
  control.set_released_lsn(lsn.GetValue());
  const std::unique_lock lock = LockWithSpinning(mutex_);
  for (const Member& member : members_) {
    if (!member.is_primary) continue;
    member.stream->GetLoop().Post([stream = member.stream, control] { stream->SendControl(control); });
  }
}

pb::LogSegmentPosition LogReplicator::GetLogPosition() const {
  pb::LogSegmentPosition position;
  position.set_volume_epoch(context_.volume_epoch.epoch());
  const std::scoped_lock lock(mutex_);
  position.set_membership_epoch(route_->membership_epoch);
  position.set_pgcl(tracker_.GetPgcl(kLogSegment).GetValue());
  return position;
}

std::vector<const Node*> LogReplicator::ListPrimaries() const {
  std::vector<const Node*> nodes;
  const std::scoped_lock lock(mutex_);
  for (const Member& member : members_) {
    if (member.is_primary) nodes.push_back(member.node);
  }
  return nodes;
}

// A site's source already sends two copies.
std::vector<const Node*> LogReplicator::ListPrefetchSources() const {
  std::vector<const Node*> nodes;
  const std::scoped_lock lock(mutex_);
  if (GetTime() >= prefetch_end_time_) return nodes;
  for (const Member& member : members_) {
    const Node* source = sources_.GetSource(member.node->site);
    if (member.is_eligible && source != nullptr && source != member.node) nodes.push_back(member.node);
  }
  return nodes;
}

void LogReplicator::HandleAcknowledgement() {
  Lsn min_scl = Lsn::GetMax();
  Lsn max_scl;
  for (const Member& member : members_) {
    const Lsn scl = tracker_.GetAcknowledgedLsn(kLogSegment, *member.node);
    if (member.is_primary) min_scl = std::min(min_scl, scl);
    max_scl = std::max(max_scl, scl);
  }
  CommitLatencies& latencies = context_.state.commit_latencies;
  RecordLatencies(max_scl, first_acknowledged_lsn_, latencies.first_acknowledgement);
  RecordLatencies(std::min(min_scl, max_scl), last_acknowledged_lsn_, latencies.last_acknowledgement);
}

void LogReplicator::RecordLatencies(Lsn lsn, Lsn& recorded_lsn, LatencyHistogram& histogram) {
  if (lsn <= recorded_lsn) return;
  const TimePoint now = GetTime();
  for (auto batch = retained_batches_.rbegin(); batch != retained_batches_.rend() && (*batch)->end > recorded_lsn;
       ++batch) {
    if ((*batch)->end <= lsn) histogram.RecordLatency(now - (*batch)->seal_time, (*batch)->transaction_count);
  }
  recorded_lsn = lsn;
}

void LogReplicator::RunSelection() {
  const VolumeOptions& options = context_.state.options;
  while (true) {
    const TimePoint now = GetTime();
    std::unique_lock lock(mutex_);
    if (is_stopped_) return;
    DropDistributedBatches();
    const Batch* oldest = tracker_.GetOldestBatch();
    const bool is_idle = oldest == nullptr;
    const Lsn oldest_lsn = is_idle ? Lsn() : oldest->end;
    if (const Lsn previous_lsn = std::exchange(oldest_pending_lsn_, oldest_lsn); previous_lsn != oldest_lsn) {
      const Duration sample = std::min(now - std::exchange(oldest_pending_time_, now), 2 * options.spare_delay);
      if (previous_lsn != Lsn()) typical_pause_ += (sample - typical_pause_) / kPauseSampleCount;
    }
    const Duration pause = is_idle ? 0ns : now - oldest_pending_time_;
    SelectFedMembers(now, pause);
    SelectSources(now);
    UpdateSubscriptions(now, pause);
    if (pause > 2 * typical_pause_) StartHedges(now);
    SelectDirectMembers();
    lock.unlock();
    const int check_count = pause == 0ns || pause > options.spare_delay ? kProgressCheckCount : 2 * kProgressCheckCount;
    selection_due_.Wait(now + (is_idle ? options.heartbeat_period : options.spare_delay / check_count));
  }
}

bool LogReplicator::SelectPrimaries() {
  const MemberSet usable_voters = route_->rule.GetVoters() & ~tracker_.GetUnusableMembers(kLogSegment);
  const auto count_primaries = [&](const Member& member) {
    return std::ranges::count_if(
        members_, [&](const Member& other) { return other.is_primary && other.node->site == member.node->site; });
  };
  // A primary stays one for as long as it can, because a change resends the log from VDL on.
  for (size_t index = 0; index < members_.size(); ++index) {
    Member& member = members_[index];
    member.is_eligible =
        (usable_voters & GetMemberBit(index)) != 0 && member.stream->GetHealth().silent_since == kNoDeadline;
    member.is_primary &= member.is_eligible;
  }
  for (Member& member : members_) {
    if (member.is_eligible && count_primaries(member) < kMaxVotesPerSite) member.is_primary = true;
  }
  return std::ranges::all_of(members_, count_primaries);
}

// If the writer's link is congested, all primaries are slow alike, and feeding the spares would add to the cause.
void LogReplicator::DetectStalledPrimaries(TimePoint now, bool is_paused) {
  const auto get_scl = [this](const Member& member) { return tracker_.GetAcknowledgedLsn(kLogSegment, *member.node); };
  for (Member& member : members_) {
    if (member.is_primary && get_scl(member) < member.peer_lsn) {
      member.is_stalled |= is_paused && now - member.peer_time >= context_.state.options.spare_delay;
      continue;
    }
    member.is_stalled = false;
    member.peer_lsn = Lsn();
    member.peer_time = now;
    for (const Member& peer : members_) {
      if (member.is_primary && peer.is_primary && peer.node->site == member.node->site) {
        member.peer_lsn = std::max(member.peer_lsn, get_scl(peer));
      }
    }
  }
}

void LogReplicator::SelectFedMembers(TimePoint now, Duration pause) {
  const VolumeOptions& options = context_.state.options;
  const bool needs_all_spares = !SelectPrimaries() || pause >= kLongPauseDelayCount * options.spare_delay;
  DetectStalledPrimaries(now, pause >= options.spare_delay);
  const MemberSet voters = route_->rule.GetVoters();
  const bool is_joint = route_->rule.IsNextWriteQuorum(voters);
  for (size_t index = 0; index < members_.size(); ++index) {
    Member& member = members_[index];
    const auto is_stalled_peer = [&](const Member& peer) {
      return peer.is_stalled && peer.node->site == member.node->site;
    };
    if (needs_all_spares || std::ranges::any_of(members_, is_stalled_peer)) {
      member.feed_end_time = now + options.spare_duration;
    }
    const bool is_fed =
        member.is_primary || now < member.feed_end_time || is_joint || (voters & GetMemberBit(index)) == 0;
    if (std::exchange(member.is_fed, is_fed) == is_fed) continue;
    RecordProbe(is_fed ? "volume.log_feed_started" : "volume.log_feed_stopped");
  }
}

bool LogReplicator::MeasureRate(TimePoint now) {
  const VolumeOptions& options = context_.state.options;
  if (const std::chrono::duration<double> duration = now - rate_start_time_; duration >= options.heartbeat_period) {
    const double rate = static_cast<double>(std::exchange(rate_bytes_, 0)) / duration.count();
    if (rate >= static_cast<double>(options.min_forwarded_log_rate)) {
      forwarding_end_time_ = now + kForwardingDurationCount * options.spare_duration;
    }
    if (rate >= kPrefetchRateFactor * static_cast<double>(options.min_forwarded_log_rate)) {
      prefetch_end_time_ = forwarding_end_time_;
    }
    rate_start_time_ = now;
  }
  return options.uses_distributors && now < forwarding_end_time_;
}

void LogReplicator::SelectSources(TimePoint now) {
  const bool should_forward = MeasureRate(now);
  absl::InlinedVector<SourceSelector::Candidate, 9> candidates;
  for (const Member& member : members_) {
    if (!should_forward || !member.is_eligible || !member.stream->IsConnected()) continue;
    const auto missing =
        std::ranges::upper_bound(retained_batches_, tracker_.GetAcknowledgedLsn(kLogSegment, *member.node), {}, GetEnd);
    candidates.push_back(
        {member.node, member.is_primary, missing == retained_batches_.end() ? 0ns : now - (*missing)->append_time});
  }
  sources_.Update(now, candidates);
}

// A spare subscribes too, which costs the writer nothing. The quorum then needs only a site's two fastest nodes.
void LogReplicator::UpdateSubscriptions(TimePoint now, Duration pause) {
  const VolumeOptions& options = context_.state.options;
  const Batch* oldest = tracker_.GetOldestBatch();
  for (Member& member : members_) {
    const bool can_subscribe = (member.is_fed || member.is_eligible) && member.stream->IsConnected();
    const Node* source = can_subscribe ? sources_.GetSource(member.node->site) : nullptr;
    const Lsn scl = tracker_.GetAcknowledgedLsn(kLogSegment, *member.node);
    member.forwarded_feed.Update(
        {.now = now,
         .source = source == member.node ? nullptr : source,
         .scl = scl,
         .source_scl = source == nullptr ? Lsn() : tracker_.GetAcknowledgedLsn(kLogSegment, *source),
         .highest_scl = first_acknowledged_lsn_,
         .last_lsn = retained_batches_.empty() ? Lsn() : retained_batches_.back()->end,
         .is_fed = member.is_fed,
         .delays_commits = pause > typical_pause_ / 2 && scl < oldest_pending_lsn_,
         .is_congested = oldest != nullptr && now - oldest->seal_time > options.spare_delay},
        options, *member.stream);
  }
}

// Only as many as the oldest batch needs for its quorum, and first those that lack the least.
void LogReplicator::StartHedges(TimePoint now) {
  const auto get_scl = [this](size_t index) { return tracker_.GetAcknowledgedLsn(kLogSegment, *members_[index].node); };
  MemberSet expected_members = 0;
  absl::InlinedVector<size_t, 9> starved_indexes;
  for (size_t index = 0; index < members_.size(); ++index) {
    const Member& member = members_[index];
    const std::optional<TimePoint> start_time = member.forwarded_feed.GetHedgeStartTime();
    if (get_scl(index) >= oldest_pending_lsn_ || start_time > now - context_.state.options.spare_delay) {
      expected_members |= GetMemberBit(index);
    } else if (!member.is_direct && member.forwarded_feed.IsStarved()) {
      starved_indexes.push_back(index);
    }
  }
  std::ranges::stable_sort(starved_indexes, std::greater(), get_scl);
  for (const size_t index : starved_indexes) {
    if (route_->rule.IsWriteQuorum(expected_members)) return;
    RecordProbe("volume.log_hedge_started");
    members_[index].forwarded_feed.StartHedge(now);
    expected_members |= GetMemberBit(index);
  }
}

void LogReplicator::SelectDirectMembers() {
  for (Member& member : members_) {
    const bool is_forwarded = member.forwarded_feed.IsForwarded();
    const bool is_direct = sources_.GetSource(member.node->site) == member.node ||
                           member.forwarded_feed.GetHedgeStartTime() || (member.is_fed && !is_forwarded);
    if (std::exchange(member.is_direct, is_direct) == is_direct) continue;
    if (is_forwarded && !is_direct) RecordProbe("volume.log_forwarding_started");
    member.stream->GetLoop().Post([stream = member.stream] { stream->Resend(); });
  }
}

// Later frames carry a VDL at least as high, to which a log copy trims.
void LogReplicator::DropDistributedBatches() {
  const Lsn durable_lsn = context_.get_frame_header(/*restart_time=*/TimePoint::min()).durable_lsn;
  while (!retained_batches_.empty() && retained_batches_.front()->end <= durable_lsn) retained_batches_.pop_front();
}

// A copy that lacks more than half a queue of complete batches fetches them from its peers.
std::optional<Lsn> LogReplicator::CollectMissingChunks(const Node& node, Lsn /*after_lsn*/, std::string& output) {
  const std::scoped_lock lock(mutex_);
  const auto member = std::ranges::find(members_, &node, &Member::node);
  if (member == members_.end() || !member->is_direct) return std::nullopt;
  DropDistributedBatches();
  const Batch* oldest_pending = tracker_.GetOldestBatch();
  auto first = std::ranges::upper_bound(retained_batches_, tracker_.GetAcknowledgedLsn(kLogSegment, node), {}, GetEnd);
  const auto first_pending = std::ranges::lower_bound(
      first, retained_batches_.end(), oldest_pending == nullptr ? Lsn::GetMax() : oldest_pending->end, {}, GetEnd);
  // A spare that only forwards would make its subscribers wait for batches that they have.
  if (!member->is_fed && !member->forwarded_feed.GetHedgeStartTime()) first = first_pending;
  size_t complete_bytes = 0;
  for (auto batch = first; batch != first_pending; ++batch) {
    complete_bytes += (*batch)->chunks.front().size;
    if (complete_bytes <= context_.state.options.max_queue_bytes / 2) continue;
    RecordProbe("volume.log_copy_skipped");
    first = first_pending;
    break;
  }
  for (; first != retained_batches_.end(); ++first) output.append((*first)->GetChunk((*first)->chunks.front()));
  return std::nullopt;
}

}  // namespace hexad::volume
