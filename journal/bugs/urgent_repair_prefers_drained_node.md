# An urgent repair preferred a drained node to nodes with log-only copies

**Found by.** An independent, model-run test of repairs, on the unchanged programs. It was a regression from
[urgent repairs on draining nodes](drain_blocks_urgent_repair.md).

**Symptom.** In a site outage, the learner went to a slow drained node, and writes were refused for over 45 s. Two healthy nodes held only
log-only copies.

**Cause.** Log-only copies made way only for a full copy without a node, and the drained node counted as one.

**Fix.** While such a learner has not caught up, `PlanFallbackReplacement` evicts a log-only copy from a preferred node, and then moves the
learner. A failed voter is discarded for the same purpose. The learner stays until the node is free, so an eviction that cannot finish
does not leave the repair without a node.

**Tests.** In `PlanningTest`: `LogOnlyVoterIsEvictedForUrgentLearnerOnDrainingNode`, `UrgentLearnerStaysOnDrainingNodeIfLogOnlyVoterIsNotRemovable`
and `FailedVoterIsDiscardedDespiteLearnerOnDrainingNode`.

**Cost.** One more membership, and a partial transfer to the drained node.
