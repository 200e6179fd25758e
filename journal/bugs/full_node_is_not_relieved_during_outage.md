# With a site down, a copy did not leave a node that was low on space

**Found by.** An independent, model-run test of quorums and repair, on the unchanged programs of 0.2.0.

**Symptom.** Every INSERT failed with 53100 although a spare node was empty. Killing the low node restored them.

**Cause.** The move was part of rebalancing, which needs exactly six ready members. So it was disabled just when the
write quorum needed the node.

**Fix.** `SegmentPlanner::RelocateCopy` marks the voter as retiring and adds a learner, in any state of the segment, if
another node of the site has space for it. If that node holds a log-only copy, that copy leaves first.

**Why no commit is at risk.** It is an ordinary membership change, in which the old copy stays a voter until step 5. The
site's second log-only voter leaves only if commits do not need it. The writer's rule for refusing writes is unchanged.

**Tests.** `RepairProgressTest.CopyLeavesNodeThatIsLowOnSpaceWithSiteDown`, for a low and an exhausted node and three to
five nodes a site. All three sizes failed before the fix. Random seeds have `ShrinkFreeSpace` and
`RequireRelocationWithSiteDown`.

**Cost.** With four nodes a site, that site has only one log-only voter for the segment during the move.
