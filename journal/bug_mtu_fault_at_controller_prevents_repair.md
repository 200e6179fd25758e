# A controller behind an MTU fault never finishes a repair

**Found by.** An independent, model-run test of the core, on the unchanged programs.

**Symptom.** The links of the active controller's site dropped packets over 1,400 bytes, and a node of another site died.
Its copies were still members 90 s later. Healthy nodes went down and up every few seconds in the controller's log.

It takes particular message sizes: a node's snapshot must exceed the limit, and the nodes' replies and the controller's etcd
transactions must not. Of 16 layouts, each run once, only three nodes a site with four segments stayed stuck. In most others
the controller lost its role by chance, and the repair took up to 38 s.

**Cause.** A poll with a snapshot stalled its connection, and the node counted as silent. The first poll of the next
connection was small, so the node was up again. The controller kept seeing a majority of the sites, and kept its role,
although it could deliver no membership.

**Fix.** Two were tried, and neither was kept.

- Padding every poll of a site until one is answered congested a link that was merely slow, and three `SlowLinkTest` scenarios failed.
- Probing each site with a small and a large request, and yielding the role without a majority, repaired in 15 to 26 s. But an
  independent, model-run test showed that no controller stayed active if the fault was on every link, or on one while a site was
  down. Writes then stayed refused after a node's failure, which is worse. A fix must yield only to a controller that can do better.

**Test.** `core/mtu_fault_at_controller_prevents_repair`, which is expected to fail.

**Also seen.** A fault on only one of the controller's links has the same effect. With the second fix, `hexad status` named a controller
although all had yielded; that was not tried without it.
`KeepsCopiesOfNodeThatReturnsDuringRepair` fails for 3 of 16 other seeds, as it also counts a learner of the rebalancing.
`CopyReplacementWithoutSpaceIsRefused` fails for 5 of 16, as its request can precede the nodes' sampling of their disks. Both are unchanged.
