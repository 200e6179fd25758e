# A controller behind an MTU fault never finished a repair

**Found by.** An independent, model-run test of the core, on the unchanged programs.

**Symptom.** The links of the active controller's site dropped packets over 1,400 bytes, and a node of another site died.
Its copies were still members 90 s later. Healthy nodes went down and up every few seconds in the controller's log.

It takes particular message sizes: a node's snapshot must exceed the limit, and the nodes' replies and the controller's etcd
transactions must not. Of 16 layouts, each run once, only three nodes a site with four segments stayed stuck. In most others
the controller lost its role by chance, and the repair took up to 38 s.

**Cause.** A poll with a snapshot stalled its connection, and the node counted as silent. The first poll of the next
connection was small, so the node was up again. The controller kept seeing a majority of the sites, and kept its role,
although it could deliver no membership.

**Fix.** When a poll of a node that is not yet silent times out, the controller probes one node of each site on a separate
connection: a small request, and then 10,000 bytes each way, with twice `node_timeout`. A site that answers only the small one
twice in a row no longer counts towards the majority of sites that a controller needs. It is probed every 10 s until it passes.

**Tried first.** Padding every poll of a site until one is answered, so that the site counts as down. That congested a link
that was merely slow, and three `SlowLinkTest` scenarios failed.

**Why no commit is at risk.** The result decides only which controller tries to update etcd. Each update is still a
compare-and-swap, and no liveness, quorum or step of a membership change (I10) uses the result.

**Tests.** `core/mtu_fault_at_controller_prevents_repair` failed 3 of 3 runs before the fix. After it, the repair took 15 to 26 s.
`ControllerTest.ControllerWhoseLargePacketsAreDroppedYieldsOnce` failed before it for each direction.
`RepeatedTimeoutsInEverySiteCauseNoTakeover` checks that silent nodes move no role.

The probes shift the simulator's random draws, which exposed two wrong tests. `KeepsCopiesOfNodeThatReturnsDuringRepair` also counted
a learner of the rebalancing, and failed for 3 of 16 seeds without this fix. It now makes the same assertions for all 16, without rebalancing.
`CopyReplacementWithoutSpaceIsRefused` sent its request before the nodes had sampled their shrunken disks, and failed for 5 of 16
seeds without this fix. Its set-up now allows for that, and asserts that they report too little space.

**Cost.** Nothing without timeouts. After one, a handshake and 20 KB for each site, and then a pause of 10 s. A controller
yields about 10 s after its first large poll, and may need 14 s after the fault's end to be eligible again. Two new protobuf
fields; a node of 0.2.0 ignores them, so only the direction towards it is tested.

**What remains.** Nodes behind such a fault still alternate between up and down, and the controller may add needless learners
before it yields. With the fault between all sites, or in one site while another is down, no controller may be active.
