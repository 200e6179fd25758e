# Sequences

**Problem.** Every insertion into a ledger with generated keys calls `nextval`. A value must never repeat, and the call must neither hold a
row lock until the commit nor wait for a quorum. A write to the catalog tree is a schema change, so the counter cannot be there.

| Option | Why not |
|---|---|
| A row in a table | Locked until the commit, and rolled back with it |
| A block for each session | Values no longer ascend across sessions, which outbox readers rely on, and 5,000 sessions scatter the insertions |
| An entry in the engine's directory | A sequence whose creation is rolled back would leak it |
| **A tree for each sequence, and one counter in the writer's memory** | Chosen. It costs one page, and is created, dropped and freed as any tree is |

The writer commits the end of a block, apart from any transaction, and does not wait for that. The session records the commit's LSN as
observed, so its output waits for it, as for any read of an undurable commit. A row that holds the value commits later in the same log.
So whatever survives a failover is covered by a reservation that survives too.

A block has 32 values, as in PostgreSQL, and doubles while blocks last under 0.1 s, up to 65,536.

`ALTER SEQUENCE` gives the sequence a new tree, so a rollback returns to the old counter. `nextval` holds a shared lock until its
transaction ends, so the old counter cannot advance after it has been copied.

`nextval` is volatile, which would have excluded an `INSERT` from deferred locking. A deferred statement may run twice, and for `nextval`
that only leaves a gap, so it is exempt.

**Measured** at 80ebba6 on 32 cores, three runs each (`scripts/bench identity outbox --scale 0.3 --duration 4`):

| Scenario | Rows/s | Compared | Target |
|---|---|---|---|
| Inserts with identity keys, and no balance updates | 176,000 to 215,000 | 96% to 102% of keys that clients make | 90% |
| 32 workers drain an outbox with `SKIP LOCKED` | 7,300 to 9,000 | 1.0 to 1.1 times PostgreSQL | 2 times: missed. Each worker [waited for the others' commits](ordinary_applications.md#waiting-for-the-rows-last-change-not-the-leafs) |
