// SegmentModel's rules and properties. segment_model_steps.cc has its steps.
#include "simulation/model/segment_model.h"

#include <algorithm>
#include <bit>
#include <map>
#include <span>

namespace hexad::simulation {

SegmentModel::SegmentModel(const SegmentModelOptions& options) : options_(options) {
  std::map<char, int> site_counts;
  for (int index = 0; index < copy_count_; ++index) {
    const char site = layout_.sites[index];
    names_.push_back(site + std::to_string(++site_counts[site]));
    // With two voters in each site no rule depends on the sites, so all copies of one role are interchangeable.
    symmetry_classes_[index] =
        static_cast<int>((layout_.old_voters >> index & 1) | (layout_.new_voters >> index & 1) << 1 |
                         (layout_.log_only_copies >> index & 1) << 2) |
        (layout_.log_only_copies != 0 ? site << 3 : 0);
  }
}

uint64_t SegmentModel::GetFingerprint(const State& state) const {
  uint64_t sum = HashBytes<SharedState>(state);
  for (int index = 0; index < copy_count_; ++index) sum += HashBytes(state.copies[index], symmetry_classes_[index]);
  return sum;
}

std::string SegmentModel::FormatCopies(Mask copies) const {
  return copies ? " " + names_[std::countr_zero(copies)] + FormatCopies(copies & (copies - 1)) : "";
}

bool SegmentModel::IsWithinBudget(Mask old, Mask lost, Mask voters) const {
  const Mask charged = IsWeakened(WeakenedRule::kTemporaryLossIsFree) ? old : old | lost;
  return quorums_.CountVotes(charged & voters) <= 3 && quorums_.CountVotes(old & ~lost & voters) <= 2 &&
         quorums_.CountVotes(lost & voters) <= options_.max_lost_count;
}

bool SegmentModel::IsTrustedReadQuorum(Mask repliers, Mask unverified, Mask lost, int membership) const {
  const int lost_count = quorums_.CountVotes(lost);
  switch (options_.weakened_rule) {
    case WeakenedRule::kMergeAmongPeers:
      return quorums_.IsReadQuorum(repliers & ~unverified, membership);
    case WeakenedRule::kExcludeOneCopy:
      return quorums_.IsReadQuorumWithout(repliers, unverified, std::clamp(3 - lost_count, 0, 1), membership);
    case WeakenedRule::kAssumeTwoFaults:
      return quorums_.IsReadQuorumWithout(repliers, unverified, std::clamp(2 - lost_count, 0, 2), membership);
    default:
      return quorums_.IsTrustedReadQuorum(repliers, unverified, lost, membership);
  }
}

std::optional<Mask> SegmentModel::FindLostCopies(const State& state, Mask repliers, Mask unverified, Mask old,
                                                 int membership) const {
  const Mask voters = quorums_.GetReadVoters(membership);
  const Mask declared = SelectCopies(state, &Copy::is_lost) & voters;
  repliers &= voters & ~declared;
  if (!quorums_.IsReadQuorum(repliers, membership)) return std::nullopt;
  const Mask optional = options_.is_loss_permanent ? 0 : voters & ~repliers & ~declared;
  // Visits each subset of `optional`, in increasing order.
  for (Mask subset = 0;; subset = (subset - optional) & optional) {
    const Mask lost = declared | subset;
    if (IsWithinBudget(old, lost, voters) && IsTrustedReadQuorum(repliers, unverified, lost, membership)) return lost;
    if (subset == optional) return std::nullopt;
  }
}

bool SegmentModel::HasReadQuorum(const State& state, int attempt_index) const {
  const auto select_replies = [&](Reply min_reply) {
    return SelectCopies(state, [&](const Copy& copy) { return copy.replies[attempt_index] >= min_reply; });
  };
  const Mask old = IsWeakened(WeakenedRule::kFaultEndsDuringAttempt) ? 0 : select_replies(kOldReply);
  return FindLostCopies(state, select_replies(kVerifiedReply), select_replies(kUnverifiedReply), old,
                        state.attempts[attempt_index].membership)
      .has_value();
}

std::string SegmentModel::FindViolation(const State& state) const {
  const auto is_checked = [&](std::string_view name) { return name.starts_with(options_.property); };
  Mask durable = 0;
  for (int index = 0; index < 3; durable |= state.writers[index++].pgcl) {
    const Writer& writer = state.writers[index];
    if (!IsOpen(state, index) || IsSubset(durable, writer.pgcl)) continue;
    if (is_checked("lost")) return "lost: a published cut voids an acknowledged commit";
    if (is_checked("diverged") && (writer.pgcl & GetRecords(index))) return "diverged: two writers have committed";
  }
  for (int index = 0; index < 3 && is_checked("stale"); ++index) {
    const Writer& writer = state.writers[index];
    if (!IsOpen(state, index) || IsSubset(durable, writer.log)) continue;
    // Epochs and memberships only rise, so a round that completes at all could complete when it begins.
    const Mask round = SelectCopies(
        state, [&](const Copy& copy) { return copy.epoch <= 2 * index && copy.membership <= writer.membership; });
    if (IsWeakened(WeakenedRule::kTwoCopyLeadershipRound) ? std::popcount(round) >= 2
                                                          : quorums_.IsWriteQuorum(round, writer.membership)) {
      return "stale: a deposed writer completes a round";
    }
    if (state.epoch == 2 * index) return "stale: an etcd read confirms a deposed writer";
  }
  const Mask voters = quorums_.GetReadVoters(state.membership);
  const Mask behind = voters & SelectCopies(state, [&](const Copy& copy) { return !IsSubset(durable, copy.log); });
  const std::optional<Mask> lost = FindLostCopies(state, behind, SelectCopies(state, &Copy::is_unverified),
                                                  SelectCopies(state, &Copy::is_old), state.membership);
  if (!lost || !is_checked("lost")) return "";
  return "lost: the next recovery misses a commit, given replies from" + FormatCopies(behind & ~*lost) +
         (*lost ? " and the loss of" + FormatCopies(*lost) : "");
}

void SegmentModel::EnterEpoch(const State& state, Copy& copy, int epoch) {
  for (int index = copy.epoch / 2 + 1; 2 * index <= epoch; ++index) {
    if (IsOpen(state, index)) copy.log &= state.writers[index].cut | ~0U << 2 * index;
  }
  copy.epoch = std::max<int>(copy.epoch, epoch);
}

void SegmentModel::ReadEtcd(const State& state, Copy& copy) {
  EnterEpoch(state, copy, state.epoch);
  copy.membership = std::max(copy.membership, state.membership);
}

void SegmentModel::ResetAttempt(State& state, int attempt_index, Attempt attempt) {
  state.attempts[attempt_index] = attempt;
  for (Copy& copy : state.copies) copy.replies[attempt_index] = kNoReply;
}

SegmentModel::Copy SegmentModel::StartUnverified(const State& state, Copy copy) const {
  copy.is_unverified = true;
  copy.has_named_pgcl = copy.named_pgcl = 0;
  if (!IsWeakened(WeakenedRule::kSkipEtcdAtStart)) ReadEtcd(state, copy);
  // That rule assumed that the writer notices the restart in time.
  if (IsWeakened(WeakenedRule::kMergeAmongPeers)) std::ranges::fill(copy.acknowledged, 0);
  return copy;
}

bool SegmentModel::NormalizeState(State& state) const {
  Mask pending[3] = {};
  for (const Writer& writer : state.writers) {
    for (int membership = writer.membership; membership <= kNew && !writer.is_crashed; ++membership) {
      pending[membership] |= writer.log & ~writer.pgcl;
    }
  }
  for (Copy& copy : std::span(state.copies, copy_count_)) {
    if (copy.has_named_pgcl && IsSubset(copy.named_pgcl, copy.log)) {
      copy.is_unverified = copy.is_old = copy.has_named_pgcl = copy.named_pgcl = 0;
    }
    const Mask sent = copy.epoch % 2 == 0 ? copy.log & GetRecords(copy.epoch / 2) : 0;
    for (const int membership : {kOld, kJoint, kNew}) {
      if (copy.membership <= membership) copy.acknowledged[membership] |= sent;
      copy.acknowledged[membership] &= pending[membership];
    }
    for (const int attempt_index : {kRecovery, kChange}) {
      const Attempt& attempt = state.attempts[attempt_index];
      if (attempt.phase != kReplicating || copy.is_destroyed || copy.epoch != state.epoch) continue;
      if (IsSubset(attempt.log, copy.log) && copy.membership <= attempt.membership) {
        copy.replies[attempt_index] = kReachedReply;
      }
    }
  }
  const Mask old = SelectCopies(state, &Copy::is_old), lost = SelectCopies(state, &Copy::is_lost);
  return IsWithinBudget(old, lost, quorums_.GetReadVoters(state.membership)) &&
         IsWithinBudget(old, lost, layout_.new_voters);
}

}  // namespace hexad::simulation
