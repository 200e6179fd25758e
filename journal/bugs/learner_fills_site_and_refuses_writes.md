# A repair or drain filled a site, and the volume refused writes

**Found by.** An independent, model-run test of the operator's tools.

**Symptom.** With three nodes a site and disks 63% full, one dead node or `hexad node drain` made every INSERT fail with 53100
for as long as observed. Status advised deleting data, and the drain never returned. In a volume with unequal segments, one low disk did the
same, through the relocation of its copies.

**Cause.** Repairs and drains only preferred a node with space for the copy. A node filled a learner down to 7/8 of its reserve,
where it is low, and two low voters refuse the volume's growth. Such a learner was never dropped. Relocation did require space,
but took a node's mean copy size for that of the copy.

**Fix.** A learner may make its node low only while its repair is urgent (`IsRepairUrgent`), when writes are refused without it
too. The controller names those segments in its polls. For every other full learner:

- Placement requires space for the copy and for the node's other learners. Nodes report each copy's size, and their space
  including the dead images and the failed or retired copies that they would delete.
- The node stops its transfer at 5/4 of the reserve, also without a controller.
- The controller drops it there, so data that grows gets the space back. Each drop doubles the margin that the node needs
  for another learner, so a wrong estimate ends after a few attempts.
- Status and the drain name the wait. `copy replace` is refused, and a move that no operator requested is abandoned.

**Why no commit is at risk.** Only learners are withheld or dropped, and they never vote. Failed and retired files are deleted
at 5/4 of the reserve instead of 1, under the same quorum conditions.

**Tests.** `LearnerSpaceTest`, whose repair, drain, `copy replace`, shrinking-space and no-controller cases failed before the fix.
`PlanningTest` covers the margin, urgency and the status count. `LearnerOnLowNodeIsCreatedOnlyWithoutWriteQuorumAndThenStays` replaces
`LearnerStaysWhileEveryFreeNodeIsLowOnSpace`, which expected a learner on a low node for a segment with five copies.

**Cost.** A segment with four or five copies waits for space unless its new copy leaves 11/8 of a reserve, where 7/8 sufficed. A node that
runs short loses all its unfinished learners. If it loses more than a quarter of its reserve within one poll, as to another program,
it can be low until the drop, about a second later. Three message fields and one status field are new, and no stored format changed. During a
rolling upgrade, an old node fills learners as before until the controller drops them, and under an old controller a new node treats no repair as urgent.
