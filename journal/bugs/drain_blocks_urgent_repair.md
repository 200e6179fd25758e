# A drain kept writes refused, and the status did not name it

**Found by.** Two independent, model-run tests, of the operator's tools and of the core, on the unchanged programs.

**Symptom.** With three nodes a site, one was drained and still ran. A site and another node of the drained one's site failed.
Writes got 57P03 until `hexad node drain --cancel`, which `hexad status` did not name. Without the site outage, segments stayed
at five copies, and the status reported no wait.

**Cause.** No repair could choose a draining node, and the planner dropped every learner on one. The status explained an unplaced
copy only by a lack of disk space.

**Fix.**

- A segment without a write quorum of full copies uses a live draining node if no other node of the site is free and has space. The
  learner stays [while that holds](drain_does_not_move_urgent_learner.md). The node remains draining, so the copy moves again once another node can take it.
- A repair that writes do not need still waits. The controller reports that, and a drain without a destination, in
  `ClusterStatus.drain_wait`. `hexad status` and a running `hexad node drain` print it.
- `RemoveNode` read the node's index and then wrote its record, so a copy that was assigned in between was lost. It now also
  compares the history key, which every membership update rewrites.

**Why no commit is at risk.** The copy joins and leaves by the usual five steps. `node remove`, also as the last step of
`node replace`, refuses a node that has a copy when etcd applies the removal. If the removal comes first, the controller reads it
before it can promote the learner. Stopping a drained node that has got copies again is an ordinary node failure.

**Tests.** `operator/drain_blocks_repair_while_writes_are_refused`, `operator/status_omits_repair_blocked_by_drain` and
`ClusterStoreTest.RefusesRemovalOfNodeThatGetsCopyConcurrently` failed before. `PlanningTest.DrainingNodeTakesOnlyUrgentRepairAndIsDrainedAgain`
and `UrgentRepairPrefersNodeThatIsNotDraining` check the limits.

**Cost.** A drained node's disk may be erased only after `node remove`. `node replace` can fail at its last step, and must then be
repeated. A removal retries while memberships change. Moves from nodes that are merely low on space do not use a draining node.
