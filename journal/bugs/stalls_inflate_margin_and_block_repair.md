# Stalls during a site outage inflated a node's learner margin, and an empty disk got no repair

**Found by** an independent, model-run test of [the space rules for learners](learner_fills_site_and_refuses_writes.md), which caused it.

**Symptom.** With a site down and a spare node low on space, a voter stalled six times. After the site had returned and the spare disk
had been emptied, a 10 MiB copy was not rebuilt on it, although 395 of 400 MiB were free.

**Cause.** Each stall made the repair urgent, so a learner was placed without a space check, and dropped when the voter returned. Each
drop counted as a wrong size estimate, and doubled the node's margin for an hour.

**Fix.** A drop counts only if the learner was created outside an urgent repair, on a node with more space than its margin. So the margin
stays below twice the space that the node had then. Only the placement of learners changes, and they never vote.

**Test.** `PlanningTest.DroppedUrgentLearnersDoNotRaiseMargin` failed before the fix.

**Cost.** A wrong estimate takes one more attempt if the learner began as an urgent repair, or before the controller started. Another program
that repeatedly fills the disk under checked learners still raises the margin.
