# The move of a voter without space was never urgent

**Found by** an independent, model-run test of [the space rules for learners](learner_fills_site_and_refuses_writes.md).

**Symptom.** With a site down and one voter's disk full, writes got 53100. A spare node had space for the copy and its reserve, and got no learner.

**Cause.** The move of a voter always required 11/8 of a reserve to remain, even while that voter made the writer refuse commits.

**Fix.** Both rules also apply if a drain or `copy replace` began the move.

- The move of an exhausted voter is placed as an urgent repair if `IsRepairUrgent`. This alone did not pass the reported case: the voter
  freed its WAL and was then only low, which still refuses commits that add data.
- So if the write quorum needs a low voter, its move requires only the reserve and the margin, and its learner fills past 5/4 of the reserve.
  The learner is dropped if its node becomes low, which doubles the margin, so a wrong estimate causes no loop.

Only the placement of learners changes. They join by the usual procedure, so no commit is at risk.

**Tests.** In `PlanningTest`, `MoveOfExhaustedVoterIsUrgentWithoutWriteQuorum`, `DrainOfExhaustedVoterIsUrgentWithoutWriteQuorum` and
`LowVoterThatWriteQuorumNeedsMovesUnlessTargetBecomesLow` failed before the fix.

**Cost.** The move of an exhausted voter waits neither for `rebalance_delay` nor for `max_moves_per_node`. If that voter was already leaving,
its learner may make a node low, like any urgent repair. The move of a low voter can leave its target with only 9/8 of a reserve.
