# Foreign keys beside hot accounts

**Problem.** Row locks are exclusive. If each ledger entry locked its account's row to keep it from being deleted, entries would wait for
balance updates, and hold the row until their commit.

| Option | Why not |
|---|---|
| Shared modes for row locks | They would lengthen the main job's hottest code for every table, with or without foreign keys |
| A remover locks the referencing tables | One deleted account would stop the whole ledger until it commits |
| **A second lock, on the key alone** | Chosen. References share it, and only a deletion or a key change takes it exclusively. It reuses the queues of advisory locks |

No option was measured. Each side takes its lock and then reads the other table at a new snapshot, which includes the commits of the lock's
earlier holders, durable or not. So one of two conflicting transactions always sees the other.

A key's lock takes about 600 bytes, so after 1,000 a transaction locks the whole index against the other side.

A referencing table names the other by OID, and the referenced index only has a flag. So a rename changes one entry. The price is that checks
use the whole catalog, which is decoded once after each schema change.

**Open.** A statement that checks a foreign key defers its row locks only [with `hexad.defer_locks`](deferred_locks.md), and its check is not prefetched. Both matter for a pipelined
ledger whose entries refer to accounts.

Checks run [in PostgreSQL's order](../bugs/foreign_key_error_names_other_constraint.md).
