# A resumed controller showed its old state as green

**Found by** pausing a controller, killing a site and three nodes, and resuming it with its page open.

**Cause.** The controller answered the waiting request before its next polls had returned. The page had also stayed green for the 5 s
of its request's timeout.

**Fix.** A controller notices that its loop has not run for 1 s. Until etcd, the servers and every node that it lists as up have
answered or failed a request that was sent afterwards, its status has `is_stale`, names no writer, and exports no gauges of the cluster.
`hexad status` prefers another controller. The page turns grey for such a status, and once a request has waited 1 s.

**Rejected.** A limit on the age of each reply. A running controller's replies can be 2.5 s old, so shorter pauses would pass.

**Test.** `operator/resumed_controller_shows_old_state`, which failed before, and
`ControllerTest.ReportsNothingAsCurrentThatItObservedBeforeAPause`.
