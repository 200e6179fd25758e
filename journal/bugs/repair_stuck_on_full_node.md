# A repair whose node ran low on space never moved

**Found by.** An independent, model-run test of quorums and repair, on the unchanged programs of 0.2.0.

**Symptom.** The learner stayed `filling` at SCL 0 while another spare node was empty.

**Cause.** A node under 7/8 of its reserve stops filling copies, and the planner dropped a learner only if its node was
down. Placement also ignored the size of the copy.

**Fix.** `RelocateCopy` replaces a learner on a low node, but only with one on a node that has space, so learners do not
alternate. A log-only voter makes way, and so does a failed copy. Repairs and moves prefer a node with space for the
copy, and rebalancing requires one. The size is estimated as the lowest mean among the nodes of the segment's voters.

**Why no commit is at risk.** Only learners are dropped, and they never vote.

**Rejected.** Dropping any learner that makes no progress: it also makes none while its sources stall, and each drop
would discard the transfer.

**Tests.** `RepairTargetTest.LearnerLeavesNodeThatRunsLowOnSpace` and
`RepairTakesNodeOfLogOnlyVoterIfFreeNodeIsLowOnSpace`, which failed before the fix, and
`LearnerStaysWhileEveryFreeNodeIsLowOnSpace`.

**Cost.** The pages that the dropped learner had are fetched again. Nodes report no size for each copy, so the estimate
is too low for a segment that is much larger than the others.
