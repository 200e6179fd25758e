# With log nodes, a gap in the backup was not filled

**Found** in a controller's log at 600 nodes: "the nodes' records are not those of the gap", after two other gaps had been filled.

**Cause.** The archiver asks the most advanced server for each segment's position, and reads the chunks up to it. The writer's positions end a chunk, but a replica's are records' LSNs. A node
omits a chunk that ends above the range, and the archiver took the empty reply for the end. Its count of records showed the lack, so it wrote a gap, and no restore was wrong.

**Fix.** After an empty reply it reads up to the copy's SCL. Preferring the writer's positions was rejected: a loaded writer answers last.

**Test.** `SeededArchiverTest.FillsAGapWithTheSegmentPositionsOfAReplica`. Its first version passed without the fix, because the workload went on, and so no segment ended in the gap.

**Not changed.** In that run a bulk load left all three archivers more than the servers' backlog of 64 MiB behind, several times. What limited them was not profiled. See [the later fix](bulk_load_leaves_backup_gap.md).
