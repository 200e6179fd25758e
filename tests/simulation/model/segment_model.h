// One segment: writers, recovery, verification and one membership change.
//
// A process that is down, slow or crashed takes no steps. A copy acknowledges as early as it may, and a writer uses an
// acknowledgement arbitrarily late, which covers relays and forwarders. An old disk always starts unverified, which
// StartModel checks. Writer w claims epoch 2w - 1, opens epoch 2w, and appends records 2w and 2w + 1.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "simulation/model/segment_layout.h"

namespace hexad::simulation {

// Each removes or weakens one rule, to show what the rule prevents.
enum class WeakenedRule {
  kNone,
  // A restarted copy is verified by the logs of three peers, verified or not.
  kMergeAmongPeers,
  // clamp(3 - lost, 0, 1).
  kExcludeOneCopy,
  // clamp(2 - lost, 0, 2).
  kAssumeTwoFaults,
  kKeepAcknowledgements,
  kSkipPgcl,
  kTwoCopyLeadershipRound,
  kSkipEtcdAtStart,
  kVerifyWithoutI10,
  // The SCL of an unverified log-only voter that leaves also bounds step 4.
  kTrustUnverifiedLeavingVoter,
  // The rest widen the fault model instead.
  kEtcdRollsBack,
  // A fault stops counting while a read quorum that saw it is in progress.
  kFaultEndsDuringAttempt,
  // A copy that counts as lost, but whose intact disk returns, uses up no fault.
  kTemporaryLossIsFree,
};

struct SegmentModelOptions {
  Layout layout = kSixVoters;
  // At most 2.
  int recovery_count = 1;
  // For each writer; at most 2.
  int record_count = 1;
  // Later writers only recover.
  int appending_writer_count = 3;
  int max_lost_count = 3;
  std::optional<int> max_rollback_count;
  bool has_faults = true;
  // Adds unverified copies that are not old.
  bool has_power_loss = false;
  // Otherwise any copy may count as lost in one attempt and be back in the next, as when a node starts once on an
  // empty directory, or is wrongly declared lost.
  bool is_loss_permanent = false;
  // Bounds that let a recovery in a larger layout be searched in full. An attempt gets all of its replies in one step.
  // The first writer has crashed by the time of the claim, and disks are rolled back only before then.
  bool has_simple_recovery = false;
  // Only violations whose text starts with this are reported.
  std::string_view property;
  WeakenedRule weakened_rule = WeakenedRule::kNone;
};

class SegmentModel {
 public:
  enum Reply : uint8_t { kNoReply, kVerifiedReply, kUnverifiedReply, kOldReply, kReachedReply };
  enum Phase : uint8_t { kIdle, kReading, kReplicating };
  enum AttemptIndex : uint8_t { kRecovery, kChange };

  // Every log is a mask of records.
  struct Copy {
    uint8_t log;
    uint8_t epoch;
    uint8_t membership;
    uint8_t is_unverified;
    uint8_t has_named_pgcl;
    uint8_t named_pgcl;
    // By AttemptIndex.
    uint8_t replies[2];
    // For each membership, the records whose acknowledgements count under it (I10).
    uint8_t acknowledged[3];
    uint8_t is_lost;
    // The protocol cannot see these two.
    uint8_t is_old;
    uint8_t is_destroyed;

    bool operator==(const Copy&) const = default;
  };
  struct Writer {
    uint8_t log;
    uint8_t pgcl;
    uint8_t membership;
    uint8_t cut;
    uint8_t has_published;
    uint8_t is_crashed;
  };
  struct Attempt {
    uint8_t phase;
    uint8_t membership;
    uint8_t log;
  };
  struct SharedState {
    // In etcd.
    uint8_t epoch;
    uint8_t membership;

    uint8_t claim_count;
    uint8_t rollback_count;
    Writer writers[3];
    Attempt attempts[2];
  };
  struct State : SharedState {
    Copy copies[kMaxModelCopyCount];
  };

  explicit SegmentModel(const SegmentModelOptions& options);

  void ListSteps(const State& state, const StepVisitor<State>& try_step) const;
  // Sends all acknowledgements and reports, drops those that can no longer matter, and applies the fault budget.
  bool NormalizeState(State& state) const;
  // Invariant under permutations of copies that have the same role.
  [[nodiscard]] uint64_t GetFingerprint(const State& state) const;
  [[nodiscard]] std::string FindViolation(const State& state) const;

  [[nodiscard]] Mask SelectCopies(const State& state, const auto& predicate) const {
    Mask selected = 0;
    for (int index = 0; index < copy_count_; ++index) {
      if (std::invoke(predicate, state.copies[index])) selected |= GetBit(index);
    }
    return selected;
  }
  [[nodiscard]] Copy StartUnverified(const State& state, Copy copy) const;
  static void ResetAttempt(State& state, int attempt_index, Attempt attempt = {});

 private:
  static Mask GetRecords(int writer_index) { return 3U << 2 * writer_index; }
  static bool IsOpen(const State& state, int index) { return index == 0 || state.writers[index].has_published != 0; }
  static void EnterEpoch(const State& state, Copy& copy, int epoch);
  static void ReadEtcd(const State& state, Copy& copy);
  static void AddReply(State& state, int attempt_index, int copy_index);

  [[nodiscard]] bool IsWeakened(WeakenedRule rule) const { return options_.weakened_rule == rule; }
  [[nodiscard]] bool OnlyRemovesLogOnlyVoters() const {
    return IsSubset(layout_.old_voters ^ layout_.new_voters, layout_.old_voters & layout_.log_only_copies);
  }
  [[nodiscard]] bool IsWithinBudget(Mask old, Mask lost, Mask voters) const;
  [[nodiscard]] bool IsTrustedReadQuorum(Mask repliers, Mask unverified, Mask lost, int membership) const;
  // A set of lost copies, within the fault model, with which `repliers` are accepted as a read quorum.
  [[nodiscard]] std::optional<Mask> FindLostCopies(const State& state, Mask repliers, Mask unverified, Mask old,
                                                   int membership) const;
  [[nodiscard]] bool HasReadQuorum(const State& state, int attempt_index) const;
  // The nearest earlier copy that has the same role and state.
  [[nodiscard]] std::optional<int> FindTwin(const State& state, int index) const;
  [[nodiscard]] bool IsErased(const State& state, int index) const;
  [[nodiscard]] bool CanReply(const State& state, int attempt_index, int index) const;
  [[nodiscard]] std::string FormatCopies(Mask copies) const;

  void ListWriterSteps(const State& state, const StepVisitor<State>& try_step) const;
  void ListAttemptSteps(const State& state, int attempt_index, const StepVisitor<State>& try_step) const;
  void ListLeavingVoterSteps(const State& state, const StepVisitor<State>& try_step) const;
  void ListAtomicReplySteps(const State& state, int attempt_index, const StepVisitor<State>& try_step) const;
  void ListCopySteps(const State& state, int index, const StepVisitor<State>& try_step) const;
  void ListFaultSteps(const State& state, int index, const StepVisitor<State>& try_step) const;

  const SegmentModelOptions options_;
  const Layout& layout_ = options_.layout;
  const LayoutQuorums quorums_{layout_};
  const int copy_count_ = static_cast<int>(layout_.sites.size());
  std::vector<std::string> names_;
  std::array<int, kMaxModelCopyCount> symmetry_classes_{};
};

}  // namespace hexad::simulation
