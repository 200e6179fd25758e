# A repair that waited for space blocked the urgent move of its site

**Found by** an independent, model-run test of the space rules for learners.

**Symptom.** Sites a and b each had a low voter, and site a's other voter was dead. Site a's spare node had space for an urgent move (9/8
reserves) but not for a repair (11/8). No copy was placed, and INSERT got 53100.

**Cause.** `PlanFullCopies` relocated a voter only if the site had no unplaced copy. A learner would also have replaced the dead voter, which leaves two low ones.

**Fix.** An urgent move starts although a repair waits for space, and is not abandoned while the site has a learner. That learner replaces the
low voter if two voters are low, the repair is not urgent, and the learner's node lacks the space that a repair needs. Otherwise it replaces the dead one.
The move must also end the refusal. Without that condition, an independent, model-run test lost a copy for nothing: `quorum/ineffective_move_displaces_repair`.

**Why no commit is at risk.** It is an ordinary membership change (I10), and the segment has as many live copies afterwards as before.

**Tests.** The script of this name and, in `PlanningTest`, `RepairWithoutSpaceDoesNotBlockUrgentMove`, `UrgentMoveBesideWaitingRepairIsNotAbandoned` and
`LearnerOfUrgentMoveReplacesDeadVoterIfOnlyOneVoterIsLow` failed before. `RepairWithSpacePrecedesUrgentMove` guards the priority of repairs.

**Cost.** The segment stays at five live copies until a node has space for the repair, also if the move began before the voter died. If the only spare node
does have that space, the sixth copy still goes first, and the two low voters refuse writes, as in any cluster without a spare node.
