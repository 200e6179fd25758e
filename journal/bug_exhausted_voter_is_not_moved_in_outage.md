# The move of an exhausted voter was never urgent

**Found by** an independent, model-run test of [the space rules for learners](bug_learner_fills_site_and_refuses_writes.md).

**Symptom.** With a site down and one voter's disk full, every write got 53100. A spare node had space for the copy and its reserve, and got no learner.

**Cause.** The move of a voter always required the learner margin, even while the segment had no write quorum.

**Fix.** The move of an exhausted voter is placed as an urgent repair if `IsRepairUrgent`, also when a drain or `copy replace` began it.
Only the placement of a learner changes. It joins by the usual procedure, so no commit is at risk.

**Tests.** `PlanningTest.MoveOfExhaustedVoterIsUrgentWithoutWriteQuorum` and `DrainOfExhaustedVoterIsUrgentWithoutWriteQuorum` failed before the fix.

**Cost.** Such a move waits neither for `rebalance_delay` nor for `max_moves_per_node`. If the voter was already leaving, its learner may make
a node low, like any urgent repair.
