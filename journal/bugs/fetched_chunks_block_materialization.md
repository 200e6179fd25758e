# A returning node fetched more redo than it could materialize

**Found by** an independent, model-run test of the storage node's files.

**Symptom.** A site returned to an idle cluster with 215 MiB of rows. Its disks of 400 MiB stayed exhausted, and `INSERT` got 53100.

**Cause.** Fetching ignored the backlog, and redo leaves the WAL only after all of its pages are written.

**Fix.** Once the materializable backlog is a third of the space for pages, fetching pauses and the backlog is materialized at once. If that
fails for lack of space, fetching had already stopped by the older rule, so no recovery waits for good that did not before. Redo that a
snapshot holds does not count: a recovery must be able to fetch tails while the minimum read point stands still.

**Test.** `disks/fetched_chunks_block_materialization`, which failed before.

**Cost.** On a nearly full disk, fetching and materialization take turns.

An open snapshot, or detached chunks that attach at once, reached the same state. [That has its own fix](backlog_exceeds_space_for_pages.md).
