// Steps 2 to 5 of a membership change (I10): what makes a change safe, whichever change the planner asks for. No I/O.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "controller/controller_options.h"
#include "controller/segment_health.h"

namespace hexad::controller {

// The nodes whose next reply a change is waiting for, each with the LSNs that its lagging copies must reach.
using AwaitedNodes = std::map<std::string, std::map<SegmentId, Lsn>>;

// A change to a membership that is not joint. The sets index its members.
struct MembershipEdit {
  [[nodiscard]] bool ChangesVoters() const { return (promoted_learners | removed_voters) != 0; }
  [[nodiscard]] bool IsEmpty() const {
    return !ChangesVoters() && (dropped_learners | retiring_voters | retained_voters | discarded_voters) == 0 &&
           new_learners.empty();
  }

  std::vector<pb::Copy> new_learners;
  MemberSet dropped_learners = 0;
  MemberSet promoted_learners = 0;
  MemberSet removed_voters = 0;
  MemberSet retiring_voters = 0;
  // Retiring voters whose move is abandoned.
  MemberSet retained_voters = 0;
  // Failed voters that become lost: they stay members, with an incarnation that no node has, so their nodes can
  // take a learner.
  MemberSet discarded_voters = 0;
};

// Returns the next membership, which is joint if `edit` changes the voters.
pb::Membership ApplyEdit(const Segment& segment, const MembershipEdit& edit);

// True if the copies that are live now suffice for steps 3 and 4 of `joint`, and it stops no commit that the old set
// could complete.
bool CanFinishJoint(const ClusterState& state, const pb::Membership& joint);

// The failed voters that MembershipEdit::discarded_voters may have.
MemberSet SelectDiscardableVoters(const Segment& segment, const SegmentHealth& health);

// Step 2's condition. Returns the members that are at most `max_catch_up_lag` behind a write quorum.
MemberSet SelectCaughtUp(Segment& segment, const SegmentHealth& health, const RepairOptions& options, TimePoint now);

// Steps 3 to 5. Returns the new set alone once that is safe, or the old set if the change cannot finish. Otherwise
// adds to `awaited`. The result may be stored only while the volume epoch is the one that `health` saw.
std::optional<pb::Membership> AdvanceJoint(Segment& segment, const SegmentHealth& health, const RepairOptions& options,
                                           TimePoint now, AwaitedNodes& awaited);

// Adds the nodes of `members` to `awaited`. Those whose copy is complete are asked to fetch up to `lsn`.
void AwaitCatchUp(const Segment& segment, const SegmentHealth& health, MemberSet members, Lsn lsn,
                  AwaitedNodes& awaited);

}  // namespace hexad::controller
