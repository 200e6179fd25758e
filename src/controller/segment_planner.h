// Decides which copies a segment should gain and lose. Safety does not depend on it: see membership_change.h. No I/O.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "controller/planning_context.h"

namespace hexad::controller {

// Plans the next step of one segment. It compares the membership with what it should be, and remembers nothing of
// why an earlier step was taken, so any controller resumes any change. It belongs to the controller's loop.
class SegmentPlanner {
 public:
  SegmentPlanner(const PlanningContext& context, Segment& segment);

  // Returns the next membership, if there is a step to take now. Call once.
  std::optional<pb::Membership> PlanNextMembership();
  [[nodiscard]] int CountLiveCopies() const { return health_.CountLiveCopies(); }

 private:
  using Member = SegmentHealth::Member;

  enum class ExtraVoterPolicy { kAdd, kKeep, kRemove };

  [[nodiscard]] int CountFreeNodes(const std::string& site) const;
  [[nodiscard]] MemberSet SelectOnImpairedNodes(MemberSet members) const;
  [[nodiscard]] MemberSet SelectOnExhaustedNodes(MemberSet members) const;
  [[nodiscard]] MemberSet SelectWithDeliveryFault(MemberSet members) const;
  // Those of `learners` whose Node::fill_stall_durations have reached `stall_timeout` and 10 s, unless a transfer runs.
  [[nodiscard]] MemberSet SelectStalledLearners(MemberSet learners) const;
  [[nodiscard]] bool IsRetiring(const Member& member) const;
  // True while nodes of its site keep failing, for at most `replacement_delay`.
  [[nodiscard]] bool IsFailureSpreading(const Node& failed_node) const;
  [[nodiscard]] MemberSet SelectExpiredFullCopies(MemberSet site_members) const;
  [[nodiscard]] MemberSet SelectWorst(MemberSet members, int count) const;
  // True if `site` is as good as down for this segment, although a node answers: a voter has been missing for
  // `site_outage_delay`, no other takes redo, and no node can take a replacement.
  [[nodiscard]] bool IsSiteUnusable(const std::string& site) const;
  ExtraVoterPolicy ChooseExtraVoterPolicy();
  [[nodiscard]] int GetExtraVoterCount(bool is_log_only, int current_count) const;

  // Returns how many full copies the site needs and has no node for.
  int PlanFullCopies(const std::string& site);
  // Starts to replace one of `copies`, which are full copies in `site`, if another node can take it.
  // A log-only copy on that node leaves first. Returns false if no copy can be replaced.
  // `allows_backoff`: see Placement::PlaceCopy.
  bool RelocateCopy(const std::string& site, MemberSet copies, bool allows_backoff = false);
  // `learners` are full copies in `site` whose nodes are draining or have a delivery fault. Returns one to drop, if a
  // preferred node is free. Otherwise returns 0, and evicts a removable log-only copy from a preferred node.
  MemberSet PlanFallbackReplacement(const std::string& site, MemberSet learners);
  // Frees the nodes of the failed ones of `voters` for their replacements.
  void DiscardFailedVoters(MemberSet voters);
  [[nodiscard]] Placement::Purpose GetRepairPurpose() const;
  // The move of `voters` is urgent if their lack of space makes the writer refuse commits.
  [[nodiscard]] Placement::Purpose GetMovePurpose(MemberSet voters) const;
  // Those of `voters`, which are full copies, whose moves are urgent in that sense.
  [[nodiscard]] MemberSet SelectUrgentMoves(MemberSet voters) const;
  // True if `learners`, which have caught up, should replace a low voter before any other: their nodes lack
  // the space that a repair needs, and two low voters would still refuse commits after it.
  [[nodiscard]] bool ShouldMovePrecedeRepair(MemberSet moving_voters, MemberSet learners) const;
  // Those of `learners`, which are full copies, that must give their disk space back to keep their nodes from being
  // low.
  [[nodiscard]] MemberSet SelectLearnersWithoutSpace(MemberSet learners) const;
  // Abandons the moves of `retiring_voters` that no operator has requested, if no node of `site` has space for them.
  void RetainVotersWithoutSpace(const std::string& site, MemberSet retiring_voters);
  void PlanLogOnlyCopies(const std::string& site, int unplaced_full_count);
  // Whether `site` has a full learner after this edit, or a log-only copy is evicted for one.
  [[nodiscard]] bool HasIncomingFullCopy(const std::string& site) const;
  void PlanRebalancing();
  // Returns how many of the `count` learners found no node. The first `backoff_count` may use nodes in backoff.
  int AddLearners(const std::string& site, Placement::Purpose purpose, int count, int backoff_count = 0);
  void AddLearner(pb::Copy copy);
  [[nodiscard]] std::optional<pb::Membership> BuildFeasibleJoint() const;
  std::optional<pb::Membership> BuildFeasibleMembership();

  const PlanningContext& context_;
  const RepairOptions& options_;
  Segment& segment_;
  const SegmentHealth health_;
  // The nodes that hold a copy, or are about to.
  absl::InlinedVector<const Node*, 16> occupied_;
  MemberSet caught_up_ = 0;
  // Members that have caught up, but are excluded from `caught_up_` by a delivery fault.
  MemberSet caught_up_with_fault_ = 0;
  // Log-only copies whose nodes a full copy needs.
  MemberSet evicted_ = 0;
  ExtraVoterPolicy extra_voter_policy_ = ExtraVoterPolicy::kKeep;
  MembershipEdit edit_;
};

}  // namespace hexad::controller
