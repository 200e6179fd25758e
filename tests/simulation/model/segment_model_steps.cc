// SegmentModel's steps.
#include <algorithm>
#include <bit>
#include <tuple>

#include "simulation/model/segment_model.h"

namespace hexad::simulation {
namespace {

constexpr const char* kWriterNames[] = {"W0", "W1", "W2", "W3"};
constexpr const char* kAttemptNames[] = {"recovery", "the controller"};

}  // namespace

std::optional<int> SegmentModel::FindTwin(const State& state, int index) const {
  for (int other = index - 1; other >= 0; --other) {
    if (symmetry_classes_[other] == symmetry_classes_[index] && state.copies[other] == state.copies[index])
      return other;
  }
  return std::nullopt;
}

// A node erases a copy once it has read a membership without it.
bool SegmentModel::IsErased(const State& state, int index) const {
  const Copy& copy = state.copies[index];
  return copy.is_destroyed || (copy.membership == kNew && !(layout_.new_voters & GetBit(index)));
}

bool SegmentModel::CanReply(const State& state, int attempt_index, int index) const {
  const Attempt& attempt = state.attempts[attempt_index];
  const Copy& copy = state.copies[index];
  return attempt.phase == kReading && copy.replies[attempt_index] == kNoReply && copy.epoch <= state.epoch &&
         (quorums_.GetReadVoters(attempt.membership) & GetBit(index)) && !IsErased(state, index);
}

void SegmentModel::AddReply(State& state, int attempt_index, int copy_index) {
  Copy& copy = state.copies[copy_index];
  attempt_index == kRecovery ? EnterEpoch(state, copy, state.epoch) : ReadEtcd(state, copy);
  const Reply unverified_reply = copy.is_old ? kOldReply : kUnverifiedReply;
  copy.replies[attempt_index] = copy.is_unverified ? unverified_reply : kVerifiedReply;
  state.attempts[attempt_index].log |= copy.log;
}

void SegmentModel::ListSteps(const State& state, const StepVisitor<State>& try_step) const {
  ListWriterSteps(state, try_step);
  for (const int attempt_index : {kRecovery, kChange}) {
    if (state.attempts[attempt_index].phase != kIdle) ListAttemptSteps(state, attempt_index, try_step);
  }
  for (int index = 0; index < copy_count_; ++index) {
    if (IsErased(state, index) || FindTwin(state, index)) continue;
    ListCopySteps(state, index, try_step);
    if (options_.has_faults) ListFaultSteps(state, index, try_step);
  }
}

void SegmentModel::ListWriterSteps(const State& state, const StepVisitor<State>& try_step) const {
  for (int index = 0; index < 3; ++index) {
    const Writer& writer = state.writers[index];
    if (!IsOpen(state, index) || writer.is_crashed) continue;
    const char* name = kWriterNames[index];
    const int appended = 2 * index + std::popcount(writer.log & GetRecords(index));
    try_step(appended < 2 * index + options_.record_count && index < options_.appending_writer_count,
             {"{0} appends r{1}", name, appended}, [&](State& next) { next.writers[index].log |= GetBit(appended); });
    const Mask record = GetLowestBit(writer.log & ~writer.pgcl);
    const Mask votes = SelectCopies(state, [&](auto& copy) { return copy.acknowledged[writer.membership] & record; });
    try_step(quorums_.IsWriteQuorum(votes, writer.membership) && std::popcount(votes & ~layout_.log_only_copies) >= 2,
             {"{0} commits r{1}", name, std::countr_zero(record)},
             [&](State& next) { next.writers[index].pgcl |= record; });
    try_step(state.epoch == 2 * index && writer.membership < state.membership, {"{0} adopts the membership", name},
             [&](State& next) { next.writers[index].membership = state.membership; });
  }
  try_step(state.claim_count < options_.recovery_count, {"{0} claims the volume", kWriterNames[state.claim_count + 1]},
           [&](State& next) {
             next.epoch = 2 * ++next.claim_count - 1;
             next.writers[0].is_crashed |= options_.has_simple_recovery ? 1 : 0;
             ResetAttempt(next, kRecovery, {kReading, state.membership, 0});
             ResetAttempt(next, kChange);
           });
  try_step(state.epoch % 2 == 1 && state.attempts[kRecovery].membership != state.membership, {"recovery retries"},
           [&](State& next) { ResetAttempt(next, kRecovery, {kReading, state.membership, 0}); });
  const bool is_change_pending = state.membership != kNew && layout_.old_voters != layout_.new_voters;
  try_step(is_change_pending && state.attempts[kChange].phase == kIdle,
           {"the controller begins step 3, under the joint membership"},
           [&](State& next) { next.membership = kJoint, ResetAttempt(next, kChange, {kReading, kJoint, 0}); });
  try_step(IsWeakened(WeakenedRule::kEtcdRollsBack), {"etcd rolls back to its first state"}, [&](State& next) {
    next.epoch = next.membership = 0;
    for (const int attempt_index : {kRecovery, kChange}) ResetAttempt(next, attempt_index);
  });
}

void SegmentModel::ListAttemptSteps(const State& state, int attempt_index, const StepVisitor<State>& try_step) const {
  const Attempt& attempt = state.attempts[attempt_index];
  if (attempt.phase == kReading) {
    if (attempt_index == kChange && OnlyRemovesLogOnlyVoters()) ListLeavingVoterSteps(state, try_step);
    if (options_.has_simple_recovery) return ListAtomicReplySteps(state, attempt_index, try_step);
    return try_step(
        HasReadQuorum(state, attempt_index),
        {"{0} has a read quorum, with {1} record(s)", kAttemptNames[attempt_index], std::popcount(attempt.log)},
        [&](State& next) { ResetAttempt(next, attempt_index, {kReplicating, attempt.membership, attempt.log}); });
  }
  const Mask reached =
      SelectCopies(state, [&](const Copy& copy) { return copy.replies[attempt_index] == kReachedReply; });
  if (attempt_index == kChange) {
    return try_step(
        quorums_.IsNextWriteQuorum(OnlyRemovesLogOnlyVoters() ? reached : reached & ~layout_.log_only_copies),
        {"the controller publishes the new set"},
        [&](State& next) { next.membership = kNew, ResetAttempt(next, kChange); });
  }
  const auto is_below_vdl = [&](const Writer& writer) { return IsSubset(attempt.log, writer.pgcl); };
  try_step(std::ranges::any_of(state.writers, is_below_vdl) || quorums_.IsWriteQuorum(reached, attempt.membership),
           {"{0} publishes its cut and opens", kWriterNames[state.claim_count]}, [&](State& next) {
             ++next.epoch;
             next.writers[state.claim_count] = {attempt.log, attempt.log, attempt.membership, attempt.log, 1, 0};
             for (const int reset_index : {kRecovery, kChange}) ResetAttempt(next, reset_index);
           });
}

// More permissive than the controller, which also waits for a read quorum.
void SegmentModel::ListLeavingVoterSteps(const State& state, const StepVisitor<State>& try_step) const {
  State replied = state;
  uint8_t log = 0;
  for (Mask rest = layout_.old_voters & ~layout_.new_voters; rest != 0; rest &= rest - 1) {
    const int index = std::countr_zero(rest);
    Copy& copy = replied.copies[index];
    const bool is_trusted = !copy.is_unverified || IsWeakened(WeakenedRule::kTrustUnverifiedLeavingVoter);
    if (!is_trusted || copy.is_lost || IsErased(state, index)) return;
    ReadEtcd(replied, copy);
    log |= copy.log;
  }
  try_step(true, {"{0} takes the leaving voters' {1} record(s)", kAttemptNames[kChange], std::popcount(log)},
           [&](State& next) { next = replied, ResetAttempt(next, kChange, {kReplicating, kJoint, log}); });
}

void SegmentModel::ListAtomicReplySteps(const State& state, int attempt_index,
                                        const StepVisitor<State>& try_step) const {
  const Attempt& attempt = state.attempts[attempt_index];
  // Of copies with the same role and state, only the first ones need to reply.
  std::vector<Mask> replier_sets{0};
  for (int index = 0; index < copy_count_; ++index) {
    const std::optional<int> twin = FindTwin(state, index);
    for (size_t count = CanReply(state, attempt_index, index) ? replier_sets.size() : 0; count-- > 0;) {
      if (!twin || (replier_sets[count] & GetBit(*twin))) replier_sets.push_back(replier_sets[count] | GetBit(index));
    }
  }
  for (const Mask repliers : replier_sets) {
    if (!quorums_.IsReadQuorum(repliers, attempt.membership)) continue;
    State replied = state;
    for (Mask rest = repliers; rest != 0; rest &= rest - 1) AddReply(replied, attempt_index, std::countr_zero(rest));
    try_step(HasReadQuorum(replied, attempt_index),
             {"{0} has a read quorum of the copies {1:#b}", kAttemptNames[attempt_index], static_cast<int>(repliers)},
             [&](State& next) {
               next = replied;
               ResetAttempt(next, attempt_index,
                            {kReplicating, attempt.membership, replied.attempts[attempt_index].log});
             });
  }
}

void SegmentModel::ListCopySteps(const State& state, int index, const StepVisitor<State>& try_step) const {
  const Copy& copy = state.copies[index];
  const char* name = names_[index].c_str();
  for (const int attempt_index : {kRecovery, kChange}) {
    try_step(!options_.has_simple_recovery && CanReply(state, attempt_index, index),
             {attempt_index == kRecovery ? "{0} is fenced and replies" : "{0} replies in step 3", name},
             [&](State& next) { AddReply(next, attempt_index, index); });
  }
  for (int writer_index = (copy.epoch + 1) / 2; writer_index < 3; ++writer_index) {
    const Writer& writer = state.writers[writer_index];
    if (!IsOpen(state, writer_index) || writer.is_crashed) continue;
    Copy connected = copy;
    EnterEpoch(state, connected, 2 * writer_index);
    const Mask record = GetLowestBit(writer.log & ~connected.log);
    try_step(record & GetRecords(writer_index), {"{0} syncs and acknowledges r{1}", name, std::countr_zero(record)},
             [&](State& next) { (next.copies[index] = connected).log |= record; });
    const bool may_verify = !IsWeakened(WeakenedRule::kMergeAmongPeers) &&
                            (IsWeakened(WeakenedRule::kVerifyWithoutI10) || copy.membership <= writer.membership);
    try_step(copy.is_unverified && may_verify,
             {"{0} gets W{1}'s PGCL, and is verified on reaching it", name, writer_index}, [&](State& next) {
               Copy& named = next.copies[index] = connected;
               named.has_named_pgcl = true;
               named.named_pgcl = IsWeakened(WeakenedRule::kSkipPgcl) ? 0 : writer.pgcl;
               if (IsWeakened(WeakenedRule::kKeepAcknowledgements)) return;
               for (uint8_t& records : named.acknowledged) records &= ~GetRecords(writer_index);
             });
  }
  // Gossip is more permissive than I8: any peer may supply any record that is valid in this copy's epoch.
  Copy peers{};
  for (const Copy& peer : state.copies) peers.log |= peer.log;
  EnterEpoch(state, peers, copy.epoch);
  const Mask offered = peers.log & ~copy.log & (GetBit(copy.epoch / 2 * 2 + 2) - 1);
  try_step(offered != 0, {"{0} fetches r{1} from a peer", name, std::countr_zero(offered)},
           [&](State& next) { next.copies[index].log |= GetLowestBit(offered); });
  // Outside step 4, a higher epoch or membership only disables steps. So a start with a marker and an abandoned
  // attempt need no step of their own. A copy that is behind needs this step only if a writer has crashed.
  const auto is_awaited = [&](const Attempt& attempt) {
    return attempt.phase == kReplicating && (IsSubset(attempt.log, copy.log) || state.writers[0].is_crashed);
  };
  try_step(copy.epoch < state.epoch && std::ranges::any_of(state.attempts, is_awaited), {"{0} enters the epoch", name},
           [&](State& next) { EnterEpoch(state, next.copies[index], state.epoch); });
  const auto is_merged = [&](const Copy& peer) { return peer.epoch == copy.epoch && IsSubset(peer.log, copy.log); };
  try_step(IsWeakened(WeakenedRule::kMergeAmongPeers) &&
               quorums_.IsReadQuorum(SelectCopies(state, is_merged) & ~GetBit(index), kOld),
           {"{0} merges three peers' logs", name}, [&](State& next) { next.copies[index].is_unverified = false; });
}

// A restored disk is in any writer's epoch and holds any prefix of its log: a superset of the disk's earlier states.
void SegmentModel::ListFaultSteps(const State& state, int index, const StepVisitor<State>& try_step) const {
  const Copy& copy = state.copies[index];
  const char* name = names_[index].c_str();
  try_step(options_.has_power_loss, {"{0} loses power and restarts", name},
           [&](State& next) { next.copies[index] = StartUnverified(state, copy); });
  try_step(options_.is_loss_permanent && options_.max_lost_count > 0, {"{0} is wiped or declared lost", name},
           [&](State& next) { next.copies[index].is_lost = true; });
  if (state.rollback_count == options_.max_rollback_count) return;
  if (options_.has_simple_recovery && state.claim_count > 0) return;
  const Copy intact = StartUnverified(state, copy);
  for (int writer_index = 0; writer_index < 3; ++writer_index) {
    for (Mask log = state.writers[writer_index].log; IsOpen(state, writer_index); log -= std::bit_floor(log)) {
      Copy restored = copy;
      std::tie(restored.log, restored.epoch, restored.membership) = std::tuple(log, 2 * writer_index, kOld);
      restored = StartUnverified(state, restored);
      restored.is_old = true;
      const bool is_behind =
          restored.log < intact.log || restored.epoch < copy.epoch || restored.membership < copy.membership;
      try_step(is_behind || copy.is_old, {"{0} starts on an old disk with {1} record(s)", name, std::popcount(log)},
               [&](State& next) {
                 next.copies[index] = restored;
                 next.rollback_count += options_.max_rollback_count ? 1 : 0;
               });
      if (log == 0) break;
    }
  }
}

}  // namespace hexad::simulation
