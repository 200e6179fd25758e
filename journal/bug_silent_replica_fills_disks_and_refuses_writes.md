# Redo that an old snapshot held made the nodes low on disk space

**Found by** an independent, model-run test of the fix in `bug_short_pause_expires_replica_snapshot.md`.

**Symptom.** With a replica paused, updates of a 10 MB table on 512 MiB disks failed with 53100 from second 36 to second 60.
An open REPEATABLE READ transaction on the writer had the same effect.

**Cause.** A node counts its backlog as used disk space, but reported held redo only as a share of `redo_memory`. So the
writer never gave up a snapshot for disk space.

**Fix.** `held_percent` is now the larger of that share and the share of the space left above the reserve. A node that would be low
even without its held redo reports only the first, so a full disk does not end every snapshot. The minimum read point still
never exceeds the durable LSN, so no commit is affected (I5).

**Test.** `DiskSpaceTest.ReportsHeldRedoBeforeItMakesTheNodeLow` failed without the fix.
`NodeThatIsLowWithoutItsHeldRedoKeepsSnapshots` covers the exception. The script of this name in `tests/cases/disks` passes, and so does a
variant with an open transaction, which had 2,398 refusals without the fix.

**Cost.** On nearly full disks, a snapshot expires earlier under writes, after about 2 s at the least. A node with less than 2 s of
redo left above its reserve can still become low.
