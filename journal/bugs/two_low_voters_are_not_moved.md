# Two low voters refused writes although spare nodes could take their copies

**Found by** an independent, model-run test of [the space rules for learners](learner_fills_site_and_refuses_writes.md).

**Symptom.** With one low voter in each of two sites, every INSERT got 53100 and no copy moved. 0.2.0 moved one.

**Cause.** The writer also refuses growth for two low copies, but the controller took a move for urgent only if the write quorum
needed the voter. Other moves need a larger margin.

**Fix.** `IsGrowthBlocked` has both of the writer's conditions. That only starts an ordinary membership change, so no commit is at risk.

**Tests.** `PlanningTest.OneOfTwoLowVotersMovesUnlessTargetBecomesLow` and the script of this name, which both failed before.

**Cost.** Such a move can leave its target with 9/8 of a reserve.
