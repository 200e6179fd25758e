# A log learner that could not fill blocked the rebuild

**Found by** an independent, model-run test of 0.3.0.

**Symptom.** The log segment stayed at eight voters, although a healthy node was free.

**Cause.** Only the data segments' planner had a progress deadline.

**Fix.** Both planners use `PlanningContext::HasMissedDeadline`. The log's remembers the stalled nodes in its membership, and prefers
others.

**Test.** `core/stalled_log_learner_blocks_rebuild`.

**Cost.** None.
