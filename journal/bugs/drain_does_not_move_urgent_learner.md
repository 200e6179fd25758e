# A drain did not move the learner of an urgent repair

**Found by.** An independent, model-run test of repairs, on the unchanged programs. It was a regression from
[urgent repairs on draining nodes](drain_blocks_urgent_repair.md).

**Symptom.** The operator drained a slow node that held such a learner. Writes were still refused 30 s later, beside a free node.

**Cause.** The planner kept a learner on a draining node whenever the repair was urgent.

**Fix.** `PlanFallbackReplacement` drops it if it has not caught up, and a preferred node is free and has space.

**Tests.** `PlanningTest.UrgentLearnerLeavesDrainingNodeOnceAnotherNodeIsFree`.

**Cost.** The transfer restarts. The learner does not move to a node in delivery backoff: if that fault persisted, it would move back
and forth and never finish. Restarting that node, or stopping the draining one, moves it.
