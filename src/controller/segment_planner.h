// Decides which copies a segment should gain and lose. Safety does not depend on it: see membership_change.h. No I/O.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "controller/learner_space.h"
#include "controller/planning_context.h"

namespace hexad::controller {

// Plans the next step of one segment. Each full voter that should leave has one operation, and a site's operations get
// its learners and free nodes in the order of pb::Replacement::Priority. A learner leaves only when no operation can
// use it, or for a node with a strictly lower defect rank, so the plan converges. The operations are stored in the
// membership, so any controller resumes any change. It belongs to the controller's loop.
// See journal/decisions/replacement_planner.md.
class SegmentPlanner {
 public:
  SegmentPlanner(const PlanningContext& context, Segment& segment);

  // Returns the next membership, if there is a step to take now. Call once.
  std::optional<pb::Membership> PlanNextMembership();
  [[nodiscard]] int CountLiveCopies() const { return health_.CountLiveCopies(); }

 private:
  using Member = SegmentHealth::Member;

  enum class ExtraVoterPolicy { kAdd, kKeep, kRemove };

  struct Operation {
    // The voter to replace, or 0 for an extra voter.
    MemberSet source = 0;
    pb::Replacement::Priority priority = pb::Replacement::NONE;
    // The source is of no use, so a learner on a node with a delivery fault is an improvement.
    bool is_vacancy = false;
    pb::Replacement record;
  };

  // The first of `members`.
  [[nodiscard]] const Member& GetMember(MemberSet members) const {
    return health_.GetMembers()[std::countr_zero(members)];
  }
  [[nodiscard]] int CountFreeNodes(const std::string& site) const;
  [[nodiscard]] MemberSet SelectDownMembers() const { return health_.SelectMissing() | with_fault_; }
  // True while nodes of its site keep failing, for at most `replacement_delay`.
  [[nodiscard]] bool IsFailureSpreading(const Node& failed_node) const;
  [[nodiscard]] MemberSet SelectExpiredFullCopies(MemberSet site_members) const;
  [[nodiscard]] MemberSet SelectWorst(MemberSet members, int count) const;
  // True if `site` is as good as down for this segment, although a node answers: a voter has been missing for
  // `site_outage_delay`, no other takes redo, and no node can take a replacement.
  [[nodiscard]] bool IsSiteUnusable(const std::string& site) const;
  ExtraVoterPolicy ChooseExtraVoterPolicy();
  [[nodiscard]] int GetExtraVoterCount(bool is_log_only, int current_count) const;

  [[nodiscard]] pb::Replacement::Priority ClassifyVoter(MemberSet voter, const pb::Replacement& record) const;
  // One for each of `voters`, the highest priority first.
  [[nodiscard]] std::vector<Operation> ListOperations(MemberSet voters, MemberSet learners) const;
  // Returns how many full copies the site needs and has no node for.
  int PlanFullCopies(const std::string& site);
  // The best of `learners` that `operation` can use, or 0.
  [[nodiscard]] MemberSet ChooseTarget(const Operation& operation, MemberSet learners) const;
  [[nodiscard]] Placement::Constraints GetConstraints(const Operation& operation) const;
  // Adds a learner for `operation`. Returns false if it has to wait for a node.
  bool StartOperation(const std::string& site, Operation& operation, bool may_evict);
  // Promotes `target`, or replaces it if it has missed its progress deadline or its node has a defect.
  void AdvanceOperation(const std::string& site, Operation& operation, MemberSet target);
  // Replaces `target` if its node's other transfers delay it, and another node would fill it earlier. Nodes
  // differ in speed, and copies in size. See journal/decisions/repair_at_size.md.
  void MoveQueuedLearner(const Operation& operation, MemberSet target);
  [[nodiscard]] bool HasMissedDeadline(const Operation& operation, const Member& learner) const;
  // Adds a learner in place of a full copy on `source`, if a better node is free. Otherwise returns false, and with
  // `may_evict` removes a log-only copy from such a node.
  bool RelocateCopy(const Node& source, Placement::Purpose purpose, const Placement::Constraints& constraints,
                    bool may_evict);
  // Frees the nodes of the failed full voters of `site` for their replacements.
  void DiscardFailedVoters(const std::string& site);
  [[nodiscard]] Placement::Purpose GetRepairPurpose() const;
  // True if `learners`, which have caught up, should replace a low voter before any other: their nodes lack
  // the space that a repair needs, and two low voters would still refuse commits after it.
  [[nodiscard]] bool ShouldMovePrecedeRepair(MemberSet moving_voters, MemberSet learners) const;
  // Those of `learners`, which are full copies, that must leave nodes that are draining or would become low on space.
  [[nodiscard]] MemberSet SelectUnusableLearners(MemberSet learners) const;
  // True if no node of `site` can become free for the move of `voter`.
  [[nodiscard]] bool ShouldAbandonMove(const std::string& site, const Member& voter) const;
  void PlanLogOnlyCopies(const std::string& site, int unplaced_full_count);
  // Whether `site` has a full learner after this edit, or a log-only copy is evicted for one.
  [[nodiscard]] bool HasIncomingFullCopy(const std::string& site) const;
  void PlanRebalancing();
  [[nodiscard]] bool CanAddLearner() const {
    return health_.GetMembers().size() + edit_.new_learners.size() < kMaxMemberCount;
  }
  void AddLearner(pb::Copy copy);
  [[nodiscard]] std::optional<pb::Membership> BuildFeasibleJoint() const;
  std::optional<pb::Membership> BuildFeasibleMembership();

  const PlanningContext& context_;
  const RepairOptions& options_;
  Segment& segment_;
  const SegmentHealth health_;
  const MemberSet full_voters_ = segment_.voters & segment_.rule.GetFullCopies();
  const MemberSet retiring_ = SelectRetiring(segment_, health_);
  const MemberSet urgent_moves_ = SelectGrowthBlockers(segment_, health_);
  // The members whose nodes have a delivery fault.
  const MemberSet with_fault_ = health_.SelectWithDeliveryFault();
  // The nodes that hold a copy, or are about to.
  absl::InlinedVector<const Node*, 16> occupied_;
  MemberSet caught_up_ = 0;
  // Members that have caught up, but are excluded from `caught_up_` by a delivery fault.
  MemberSet caught_up_with_fault_ = 0;
  // The full copies that should be replaced now.
  MemberSet expired_ = 0;
  // Log-only copies whose nodes a full copy needs.
  MemberSet evicted_ = 0;
  ExtraVoterPolicy extra_voter_policy_ = ExtraVoterPolicy::kKeep;
  MembershipEdit edit_;
  // The records of the next membership.
  std::vector<pb::Replacement> replacements_;
};

}  // namespace hexad::controller
