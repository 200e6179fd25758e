# A snapshot pauses a node's catch-up, which counts as a delivery fault

**Found by** an independent, model-run test of storage nodes and repair.

**Symptom.** A node with a disk of 400 MiB restarted while a snapshot held 85 MiB of redo, and did not catch up, although it was never low on space. The
controller logged "answers polls, but does not catch up", and rebuilt the copy on a spare node. Without one, the segment had five current copies until
the snapshot expired. No commit was refused. Release 0.2.0 catches up in 3 s.

**Cause.** [The limit on fetching held redo](many_segments_block_materialization.md). The node does not report the pause.

**Attempt.** Without that limit, the case passes, but `disks/many_segments_block_materialization` fails again: the node stays exhausted after the
snapshot has ended. That is worse, so the limit stays. Exempting the node from the fault was not built: it would only keep the lagging copy from being
replaced.

**Fix.** The node reports that held redo stops it, and the writer [pins](../decisions/pinned_snapshots.md) the snapshots. The node then materializes and goes on.
So the limit can apply whenever a writer is connected, and not only while commits are frequent.

**Test.** `FetchLimitTest`, in virtual time. Its writer had ignored the node's report, and now pins the snapshot, which the peers must still serve.

Under overlapping snapshots that held 110 to 175 MiB, a returning node or a learner on such a disk caught up in every run, but took 9 to 34 s, where 0.2.0
took 4 and 10 s.
