# Foreign keys beside hot accounts

**Problem.** Row locks are exclusive. If each ledger entry locked its account's row to keep it from being deleted, entries would wait for
balance updates, and hold the row until their commit.

| Option | Why not |
|---|---|
| Shared modes for row locks | They would lengthen the main job's hottest code for every table, with or without foreign keys |
| A remover locks the referencing tables | One deleted account would stop the whole ledger until it commits |
| **A second lock, on the key alone** | Chosen. References share it, and only a deletion, a key change or [`FOR UPDATE`](../bugs/for_update_admits_new_references.md) takes it exclusively. It reuses the queues of advisory locks |

No option was measured. Each side takes its lock and then reads the other table at a new snapshot, which includes the commits of the lock's
earlier holders, durable or not. So one of two conflicting transactions always sees the other.

A key's lock takes about 600 bytes, so after 1,000 a transaction locks the whole index against the other side.

A referencing table names the other by OID, and the referenced index only has a flag. So a rename changes one entry. The price is that checks
use the whole catalog, which is decoded once after each schema change.

## In a pipelined ledger

A statement that checked a foreign key ended a pipeline's [deferred locking](deferred_locks.md), so hot rows stayed locked for the rest of the transaction.
Each check also took three locks and a descent. Two changes remove both costs:

- A reference to a row that the transaction has written needs no lock of its own. A remover must take that row's lock first, and then sees the commit.
  If the write is deferred and the row vanishes meanwhile, all statements run again anyway. That covers about nine in ten of the ledger's entries.
- Once a deferred statement holds a key's lock, every further wait is speculative: it is no part of a deadlock, and ends after `deadlock_timeout`
  with the undo. So a pipeline can defer the other entries too, and the plans' special case is gone.

The checks are now 4% of the session threads' profile. On four cores of a busy machine, one run each, the ledger did 249,000 row changes/s with the key and 246,000
without. [An idle machine](../../docs/performance.md#a-round-trip-for-each-statement) gave 103%. The two changes were not measured separately.

Checks run [in PostgreSQL's order](../bugs/foreign_key_error_names_other_constraint.md).
