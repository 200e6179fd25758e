#include "volume/failover/leadership_rounds.h"

#include <algorithm>

#include "protocol/storage.pb.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "volume/writer/durability_tracker.h"

namespace hexad::volume {
namespace {

// A batch needs disk writes in every segment that it or an earlier batch touches, so reads wait for one only this long.
constexpr Duration kMaxBatchWait = 5ms;
// A probe that has no quorum after this long is hedged with a read of etcd.
constexpr Duration kProbeHedgeDelay = 20ms;
constexpr BackoffPolicy kQueryBackoff{.initial_delay = 10ms, .max_delay = 500ms};

}  // namespace

LeadershipRounds::LeadershipRounds(VolumeState& state, uint64_t writer_token, Epoch epoch, Callbacks callbacks)
    : state_(state),
      writer_token_(writer_token),
      epoch_(epoch),
      callbacks_(std::move(callbacks)),
      metadata_witness_{Backoff(state.environment, kQueryBackoff)} {
  Spawn(state.environment.CreateEventLoop("volume-rounds"), [this] { Run(); });
}

absl::Status LeadershipRounds::ConfirmLeadership(TimePoint deadline) {
  const uint64_t round = last_begun_round_ + 1;
  for (uint64_t requested_round = requested_round_; requested_round < round;) {
    if (requested_round_.compare_exchange_weak(requested_round, round)) {
      round_requested_.Notify();
      break;
    }
  }
  const absl::Status status = completed_round_.WaitFor(round, deadline);
  return absl::IsDeadlineExceeded(status)
             ? absl::DeadlineExceededError("neither a write quorum nor etcd confirmed that this server is the writer")
             : status;
}

void LeadershipRounds::Run() {
  for (absl::Status status; !absl::IsAborted(status);) {
    const uint64_t round = requested_round_;
    if (completed_round_.GetValue() >= round) {
      round_requested_.Wait();
      continue;
    }
    const bool is_round_pending = callbacks_.has_unsealed_records() || last_begun_round_ >= round;
    if (is_round_pending && completed_round_.WaitFor(round, GetTime() + kMaxBatchWait).ok()) continue;
    status = RunProbeRound();
  }
}

absl::Status LeadershipRounds::RunProbeRound() {
  RecordProbe("leadership.probe_round");
  const TimePoint start_time = GetTime();
  probe_round_ = BeginRound();
  SelectRoute();
  for (size_t index = 0; index < route_->nodes.size(); ++index) {
    if ((route_->rule.GetVoters() & GetMemberBit(index)) == 0) continue;
    const Node& node = *route_->nodes[index];
    Witness& witness =
        node_witnesses_.try_emplace(node.index, Witness{Backoff(state_.environment, kQueryBackoff)}).first->second;
    StartQueries(witness, [this, &node](uint64_t round) { return ProbeNode(node, round); });
  }
  if (no_quorum_since_ != kNoDeadline) StartMetadataReads();
  absl::Status status = completed_round_.WaitFor(probe_round_, start_time + kProbeHedgeDelay);
  if (absl::IsDeadlineExceeded(status)) {
    no_quorum_since_ = std::min(no_quorum_since_, start_time);
    StartMetadataReads();
  }
  return status;
}

// Stays with one segment while it has a quorum, because another's nodes may be slower.
void LeadershipRounds::SelectRoute() {
  if (no_quorum_since_ < GetTime() - state_.options.silence_timeout) {
    no_quorum_since_ = GetTime();
    if (state_.topology.FindRoute(++probed_segment_) == nullptr) probed_segment_ = 0;
  }
  RoutePointer route = state_.topology.FindRoute(probed_segment_);
  if (route == route_) return;
  route_ = std::move(route);
  member_rounds_.assign(route_->nodes.size(), 0);
}

void LeadershipRounds::StartQueries(Witness& witness, std::function<bool(uint64_t round)> query) {
  if (std::exchange(witness.is_running, true)) return;
  Spawn([this, &witness, query = std::move(query)] {
    while (std::max(witness.queried_round, completed_round_.GetValue()) < probe_round_) {
      witness.queried_round = probe_round_;
      query(witness.queried_round) ? witness.backoff.Reset() : witness.backoff.SleepBeforeRetry();
    }
    witness.is_running = false;
  });
}

bool LeadershipRounds::ProbeNode(const Node& node, uint64_t round) {
  const RoutePointer route = route_;
  const size_t member_index = std::ranges::find(route->nodes, &node) - route->nodes.begin();
  if (member_index == route->nodes.size()) return true;
  pb::LeadershipProbe request;
  request.set_segment(route->segment);
  request.set_copy_id(route->rule.GetMembers()[member_index].id());
  const absl::StatusOr<pb::LeadershipReply> reply =
      node.GetClient()->Call<pb::LeadershipReply>(request, GetTime() + state_.options.silence_timeout);
  if (!reply.ok()) return false;
  if (reply->epoch() > epoch_) callbacks_.handle_fence(node);
  if (reply->epoch() != epoch_ || reply->copies().empty() || !HasKnownScl(reply->copies(0).state())) return false;
  // A successor may have fenced a newer set of copies, and none of those that this route still names (I10).
  if (reply->copies(0).membership_epoch() > route->membership_epoch) {
    state_.metadata.RequestRefresh();
    return false;
  }
  if (route == route_) RecordReply(member_index, round);
  return true;
}

// The members may be at different rounds, as a slow one skips those that began while it was being asked.
void LeadershipRounds::RecordReply(size_t member_index, uint64_t round) {
  const uint64_t previous_round = std::exchange(member_rounds_[member_index], round);
  for (const uint64_t candidate : member_rounds_) {
    if (candidate <= previous_round || candidate > round) continue;
    const QuorumRule& rule = route_->rule;
    if (rule.IsWriteQuorum(rule.SelectMembers([&](size_t index) { return member_rounds_[index] >= candidate; }))) {
      no_quorum_since_ = kNoDeadline;
      CompleteRound(candidate);
    }
  }
}

void LeadershipRounds::StartMetadataReads() {
  StartQueries(metadata_witness_, [this](uint64_t round) {
    RecordProbe("leadership.metadata_round");
    const absl::StatusOr<metadata::VolumeView> view =
        state_.store.ReadVolume(state_.metadata.GetView()->revision, GetTime() + state_.options.silence_timeout);
    if (!view.ok()) return false;
    if (!view->volume.has_value() || view->volume->writer_token() != writer_token_) {
      state_.metadata.RequestRefresh();
      return false;
    }
    CompleteRound(round);
    return true;
  });
}

}  // namespace hexad::volume
