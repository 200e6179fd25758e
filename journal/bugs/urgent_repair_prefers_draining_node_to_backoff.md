# An urgent repair prefers a draining node to one in delivery backoff

**Found** as a cost of [the fix for learners on draining nodes](drain_does_not_move_urgent_learner.md).

**Symptom.** Writes wait for a learner on a slow draining node, while a healthy node of the site is free. That node had a delivery fault, and its
backoff lasts up to 8 min. No commit is at risk.

**Cause.** `GetFallbackRank` puts a draining node first. A fault seems to end once its node has no copy, so the controller cannot tell whether
it persists. Nor does it measure a learner's speed.

**Fix.** The learner has a [progress deadline](../decisions/replacement_planner.md), after which the node in backoff is tried. A learner that
advances, however slowly, stays.

**Test.** `ProgressDeadlineTest.LearnerLeavesDrainingNodeForNodeInBackoff`.

**Attempt.** With the two ranks exchanged, that test and every `PlanningTest` pass. But with a fault that returns whenever the node has a
learner, the planner then changed nodes 50 times in 300 s, and left the learner on the draining node for 1 s at a time. That repair never ends, so the
change was undone. A fix needs a record of the nodes that each repair has tried, or of the learner's speed.
