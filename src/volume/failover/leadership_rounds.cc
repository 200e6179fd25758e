#include "volume/failover/leadership_rounds.h"

#include <algorithm>

#include "protocol/storage.pb.h"
#include "runtime/fiber.h"
#include "runtime/injected_bug.h"
#include "runtime/polling_hints.h"
#include "runtime/probe.h"
#include "runtime/spin_lock.h"
#include "volume/writer/durability_tracker.h"

namespace hexad::volume {
namespace {

// Probes overlap, so that a read waits for little more than one round trip, but each costs four messages and wake-ups.
constexpr size_t kMaxPendingProbeCount = 4;
constexpr Duration kMinOverlapInterval = 200us;
// Under write load, a longer round trip shows a distant or busy network, so probes no longer overlap.
constexpr Duration kMaxOverlappedRoundTripBesideBatches = 1ms;
// A probe goes to the other voters too after two round trips, and at least this long.
constexpr Duration kMinHedgeDelay = 1ms;
// A probe that has no quorum after this long is hedged with a read of etcd.
constexpr Duration kMetadataHedgeDelay = 20ms;
// This often a probe goes to all voters, to find the fastest quorum.
constexpr Duration kSelectionPeriod = 200ms;
constexpr MemberSet kAllMembers = ~MemberSet{0};
constexpr BackoffPolicy kQueryBackoff{.initial_delay = 10ms, .max_delay = 500ms};

}  // namespace

LeadershipRounds::LeadershipRounds(VolumeState& state, uint64_t writer_token, Epoch epoch, Callbacks callbacks)
    : state_(state),
      writer_token_(writer_token),
      epoch_(epoch),
      callbacks_(std::move(callbacks)),
      loop_(state.rounds_loop) {
  // Every read waits for this loop, so it should not wait for the time slice of another thread to end.
  state.environment.ShortenTimeSlice(loop_);
  Spawn(loop_, [this] { RunTimers(); });
}

absl::Status LeadershipRounds::ConfirmLeadership(TimePoint deadline) {
  const uint64_t round = last_begun_round_ + (IsBugInjected("skip_lease_check") ? 0 : 1);
  for (uint64_t requested_round = requested_round_; requested_round < round;) {
    if (requested_round_.compare_exchange_weak(requested_round, round)) {
      Advance();
      break;
    }
  }
  if (is_polling_.load(std::memory_order_relaxed)) ExpectWork(GetTime());
  const absl::Status status = completed_round_.WaitFor(round, deadline);
  return absl::IsDeadlineExceeded(status)
             ? absl::DeadlineExceededError("neither a write quorum nor etcd confirmed that this server is the writer")
             : status;
}

void LeadershipRounds::Abort() {
  is_aborted_ = true;
  completed_round_.Abort();
}

void LeadershipRounds::RunTimers() {
  while (!is_aborted_) {
    std::unique_lock lock(mutex_);
    const TimePoint deadline = timer_time_;
    lock.unlock();
    if (timer_moved_.Wait(deadline)) continue;
    lock.lock();
    timer_time_ = kNoDeadline;
    lock.unlock();
    Advance();
  }
}

void LeadershipRounds::Advance() {
  if (is_aborted_) return;
  const std::unique_lock lock = LockWithSpinning(mutex_);
  const TimePoint now = GetTime();
  while (!probes_.empty() && probes_.front().round <= completed_round_.GetValue()) probes_.pop_front();
  TimePoint due_time = BeginProbeIfDue(now);
  if (!probes_.empty()) {
    due_time = std::min(due_time, HedgeIfDue(now));
    QueryWitnesses(now);
  }
  // The timer only moves earlier, so consecutive reads wake its loop once for each hedge delay, and not each time.
  if (due_time < timer_time_) {
    timer_time_ = due_time;
    timer_moved_.Notify();
  }
}

TimePoint LeadershipRounds::BeginProbeIfDue(TimePoint now) {
  const uint64_t round = requested_round_;
  if (round <= std::max(last_probe_.round, completed_round_.GetValue())) return kNoDeadline;
  Duration interval{};
  if (probes_.size() >= kMaxPendingProbeCount) {
    interval = kMetadataHedgeDelay;
  } else if (round_trip_ > kMaxOverlappedRoundTripBesideBatches &&
             (callbacks_.has_unsealed_records() || last_begun_round_ >= round)) {
    interval = round_trip_;
  } else if (!probes_.empty()) {
    interval = std::max<Duration>(round_trip_ / (kMaxPendingProbeCount - 1), kMinOverlapInterval);
  }
  if (now < last_probe_.start_time + interval) return last_probe_.start_time + interval;

  RecordProbe("leadership.probe_round");
  is_polling_.store(last_probe_.start_time > now - kMaxPolledInterval && round_trip_ < kMaxPolledInterval,
                    std::memory_order_relaxed);
  last_probe_ = {BeginRound(), now};
  if (probes_.size() >= kMaxPendingProbeCount) probes_.pop_back();
  probes_.push_back(last_probe_);
  SelectRoute(now);
  if (selection_time_ < now - kSelectionPeriod) queried_members_ = kAllMembers;
  return kNoDeadline;
}

TimePoint LeadershipRounds::HedgeIfDue(TimePoint now) {
  const TimePoint start_time = probes_.front().start_time;
  if (now >= start_time + kMetadataHedgeDelay) no_quorum_since_ = std::min(no_quorum_since_, start_time);
  if (no_quorum_since_ != kNoDeadline) {
    SelectRoute(now);
    queried_members_ = kAllMembers;
    if (!std::exchange(is_reading_metadata_, true)) Spawn(loop_, [this] { ReadMetadata(); });
    return now + kMetadataHedgeDelay;
  }
  const TimePoint hedge_time = start_time + std::clamp(2 * round_trip_, kMinHedgeDelay, kMetadataHedgeDelay);
  if (queried_members_ != kAllMembers && now < hedge_time) return hedge_time;
  queried_members_ = kAllMembers;
  return start_time + kMetadataHedgeDelay;
}

// Stays with one segment while it has a quorum, because another's nodes may be slower.
void LeadershipRounds::SelectRoute(TimePoint now) {
  if (no_quorum_since_ < now - state_.options.silence_timeout) {
    no_quorum_since_ = now;
    if (state_.topology.FindRoute(++probed_segment_) == nullptr) probed_segment_ = 0;
  }
  RoutePointer route = state_.topology.FindRoute(probed_segment_);
  if (route == route_) return;
  route_ = std::move(route);
  ++route_number_;
  queried_members_ = kAllMembers;
  witnesses_.clear();
  for (const Node* node : route_->nodes) {
    witnesses_.push_back(
        {ProbeClient(state_.environment.GetNetwork(), loop_, *node), Backoff(state_.environment, kQueryBackoff)});
  }
}

void LeadershipRounds::QueryWitnesses(TimePoint now) {
  for (size_t index = 0; index < witnesses_.size(); ++index) {
    Witness& witness = witnesses_[index];
    if ((route_->rule.GetVoters() & queried_members_ & GetMemberBit(index)) == 0 ||
        witness.queried_round >= last_probe_.round || witness.pending_count >= kMaxPendingProbeCount ||
        now < witness.retry_time) {
      continue;
    }
    witness.queried_round = last_probe_.round;
    ++witness.pending_count;
    RecordProbe("leadership.query");
    pb::LeadershipProbe request;
    request.set_segment(route_->segment);
    request.set_copy_id(route_->rule.GetMembers()[index].id());
    witness.client.StartProbe(request, now, now + state_.options.silence_timeout,
                              [this, route = route_, route_number = route_number_, index,
                               query = Probe{last_probe_.round, now}](const absl::StatusOr<std::string_view>& body) {
                                HandleReply(route_number, index, query, CheckReply(*route, index, body));
                              });
  }
}

bool LeadershipRounds::CheckReply(const Route& route, size_t member_index,
                                  const absl::StatusOr<std::string_view>& body) {
  pb::LeadershipReply reply;
  if (!body.ok() || !ParseMessage(*body, reply).ok()) return false;
  if (reply.epoch() > epoch_) callbacks_.handle_fence(*route.nodes[member_index]);
  if (reply.epoch() != epoch_ || reply.copies().empty() || !HasKnownScl(reply.copies(0).state())) return false;
  // A successor may have fenced a newer set of copies, and none of those that this route still names (I10).
  if (reply.copies(0).membership_epoch() > route.membership_epoch) {
    state_.metadata.RequestRefresh();
    return false;
  }
  return true;
}

void LeadershipRounds::HandleReply(uint64_t route_number, size_t member_index, const Probe& query,
                                   bool is_confirmation) {
  std::unique_lock lock = LockWithSpinning(mutex_);
  if (route_number != route_number_) return;
  const TimePoint now = GetTime();
  Witness& witness = witnesses_[member_index];
  --witness.pending_count;
  if (is_polling_.load(std::memory_order_relaxed)) ExpectWork(now);
  uint64_t round = 0;
  if (is_confirmation) {
    witness.backoff.Reset();
    round = RecordReply(member_index, query.round);
  } else {
    witness.queried_round = 0;
    witness.retry_time = now + witness.backoff.DrawNextDelay();
    if ((queried_members_ & GetMemberBit(member_index)) != 0) queried_members_ = kAllMembers;
  }
  if (round != 0) {
    no_quorum_since_ = kNoDeadline;
    round_trip_ += (std::min(now - query.start_time, kMetadataHedgeDelay) - round_trip_) / 8;
    if (queried_members_ == kAllMembers) {
      queried_members_ =
          route_->rule.SelectMembers([&](size_t index) { return witnesses_[index].vouched_round >= round; });
      selection_time_ = now;
    }
  }
  lock.unlock();
  if (round != 0) CompleteRound(round);
  Advance();
}

// The members may be at different rounds, as a slow one skips those that began while it was being asked.
uint64_t LeadershipRounds::RecordReply(size_t member_index, uint64_t round) {
  const uint64_t previous_round = witnesses_[member_index].vouched_round;
  witnesses_[member_index].vouched_round = std::max(previous_round, round);
  const QuorumRule& rule = route_->rule;
  uint64_t quorum_round = 0;
  for (const Witness& witness : witnesses_) {
    const uint64_t candidate = witness.vouched_round;
    if (candidate <= std::max(previous_round, quorum_round) || candidate > round) continue;
    const MemberSet members =
        rule.SelectMembers([&](size_t index) { return witnesses_[index].vouched_round >= candidate; });
    if (rule.IsWriteQuorum(members) && !rule.IsWriteQuorum(members & ~GetMemberBit(member_index)))
      quorum_round = candidate;
  }
  return quorum_round;
}

void LeadershipRounds::ReadMetadata() {
  for (Backoff backoff(state_.environment, kQueryBackoff); !is_aborted_;) {
    std::unique_lock lock(mutex_);
    const uint64_t round = last_probe_.round;
    is_reading_metadata_ = no_quorum_since_ != kNoDeadline && completed_round_.GetValue() < round;
    if (!is_reading_metadata_) return;
    lock.unlock();
    RecordProbe("leadership.metadata_round");
    const absl::StatusOr<metadata::VolumeView> view =
        state_.store.ReadVolume(state_.metadata.GetView()->revision, GetTime() + state_.options.silence_timeout);
    if (view.ok() && view->volume.has_value() && view->volume->writer_token() == writer_token_) {
      backoff.Reset();
      CompleteRound(round);
      Advance();
    } else {
      if (view.ok()) state_.metadata.RequestRefresh();
      backoff.SleepBeforeRetry();
    }
  }
}

}  // namespace hexad::volume
