# A controller behind an MTU fault never finishes a repair

**Found by.** An independent, model-run test of the core, on the unchanged programs.

**Symptom.** The links of the active controller's site dropped packets over 1,400 bytes, and a node of another site died.
Its copies were still members 90 s later. Healthy nodes went down and up every few seconds in the controller's log.

It takes particular message sizes: a node's snapshot must exceed the limit, and the nodes' replies and the controller's etcd
transactions must not. Of 16 layouts, each run once, only three nodes a site with four segments stayed stuck. In most others
the controller lost its role by chance, and the repair took up to 38 s.

**Cause.** A poll with a snapshot stalled its connection, and the node counted as silent. The first poll of the next
connection was small, so the node was up again. The controller kept seeing a majority of the sites, and kept its role,
although it could deliver no membership. A fault on one link had the same effect: the other site seemed to go down with each
snapshot, which dropped its learners. More generally, one answering node in each of two sites let a controller keep its role
without any read quorum.

**Earlier attempts.** Two were tried, and neither was kept.

- Padding every poll of a site until one is answered congested a link that was merely slow, and three `SlowLinkTest` scenarios failed.
- Probing each site with a small and a large request, and yielding the role without a majority, repaired in 15 to 26 s. But an
  independent, model-run test showed that no controller stayed active if the fault was on every link, or on one while a site was
  down. Writes then stayed refused after a node's failure, which is worse. A fix must yield only to a controller that can do better.

**Fix.** No controller gives up its role for a new reason, so none of this can leave the role vacant.

- After a snapshot has timed out, that node's snapshots use a separate connection, and no longer stall its polls. If one times out
  there while the node answers polls, the controller sends only the revision, and the node reads etcd. That also works if every
  controller has the fault.
- The controller record says of how many segments its author reaches no read quorum. A standby whose own count has been lower
  for 10 s takes over.

Comparing the counts of unreachable nodes too was undone. An independent, model-run test showed that it moved the role to a controller
that reached nodes which the writer did not, so nothing replaced them: `core/preemption_prevents_repair_for_writer` and
`core/preemption_removes_voters_that_writer_needs`.

**Why no commit is at risk.** A node installs only whole states of etcd in revision order, from either source. A preempted
controller is in the position of a paused one: its next update fails its comparison.

**Tests.** `core/mtu_fault_at_controller_prevents_repair` and `core/mtu_fault_on_one_link_prevents_repair`. In `ControllerTest`:
`RepairsIfLargeRequestsOfEveryControllerAreDropped`, `ControllerWithoutReadQuorumsIsReplacedOnce`
and, against needless takeovers, `NodeFailuresThatEveryControllerSeesCauseNoTakeover`.

**Cost.** One new protobuf field. A controller of 0.2.0 ignores it and writes none, so it neither preempts nor is preempted.
One further connection to a node after a snapshot's timeout. Behind the fault, the first snapshot still makes its node silent for
a few seconds, which can restart a repair, and each later step takes 2 s longer.

**What remains.** A node that gets large packets from neither the controller nor etcd learns of no membership, so its copies are
[built on other nodes](node_with_mtu_fault_is_never_replaced.md).
While only the link between the active controller's site and another is cut, nothing is repaired in that
other site (KnownIssue.RepairWaitsWhileTwoSitesAreDisconnected). Planning does not consider which sites the writer reaches.
Preempting only while the writer reaches that site too was examined, and not built. It would not help a writer on the cut link, and
a failover to such a writer would bring back the faults of the undone attempt.
