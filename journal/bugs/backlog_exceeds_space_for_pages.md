# A node held more redo than it had space to materialize

**Found by** an independent, model-run test of [the limit on fetched redo](fetched_chunks_block_materialization.md).

**Symptom.** A site returned while a snapshot was open, or during a bulk load. Its nodes stayed exhausted afterwards, and `INSERT` got 53100,
with 215 MiB of rows on disks of 400 MiB.

**Cause.** Held redo and detached chunks become materializable all at once. One job took the whole backlog, and the WAL is freed only when a
job ends. The job ran out of space with 148 MiB of pages beside 220 MiB of WAL.

**Fix.** A backlog of over half the space for pages is materialized in steps, oldest WAL file first. Each step is an ordinary job with a lower
target, so no record is dropped and no SCL falls. Three changes make the first step fit:

- A WAL file takes at most 1/16 of the reserve.
- With a backlog of over one reserve, catching up stops at 1/2 reserve, which leaves 1/4 for pages.
- Fetched chunks count as used space at once. Between two measurements they could fill the disk completely.

**Tests.** `disks/snapshot_defeats_fetch_limit`, `disks/attached_chunks_block_materialization` and
LowSpaceTest.FetchedRedoThatFillsTheDiskIsMaterializedAfterTheSnapshot.

**Cost.** A page that changes in several steps is written several times. With a reserve under 1 GiB, WAL files are smaller. A node with a
backlog of over one reserve stops fetching 1/8 reserve sooner, also for a recovery.

**Limits.** The node is still low or exhausted [while the snapshot is open](silent_replica_fills_disks_and_refuses_writes.md). A node that an
earlier release has already filled to 1/4 reserve has [no space for a step](filled_node_cannot_materialize_backlog.md), and needs some to be freed.
