# Deferred locks across round trips

**Problem.** With a round trip for each statement, a hot row stays locked for all of the transaction's later round trips. The Zipf ledger
reached a third of the uniform rate, more connections only raised its p99, and the proxy halved it. [Pipelines](row_locks.md) already ran their
writes without locks, but had to take them before any reply.

| Option | Verdict |
|---|---|
| Escrow locks for increments | Not built. They deadlock applications that order their locks, and need intervals for every `CHECK` |
| Send the tag without the lock, and repeat the statement if its row has changed | Chosen. It adds no lock mode, lock order or redo. An `UPDATE` is then no mutex and errors come late, so it is off by default |

## Who owns the statements

A pipeline repeated a statement by decoding its Bind message again, which is gone after a round trip. So the session now copies the parameters
(`sql/session/deferred_statements.h`), for pipelines too. The server keeps only the rewinding of its input and output, which makes a pipeline's
errors and zero counts exact. A pipeline that ends inside a block, as a JDBC batch does, keeps its locks deferred if the setting is on.

When the fast path fails (a key has been inserted, a repetition fails, or a wait is long), all statements are undone and run again in order with ordinary locks.
Every error that the client sees comes from that run. `SAVEPOINT` takes the locks, so deferred statements always follow the last savepoint, and any
rollback can simply discard them.

## Foreign keys

An entry that refers to its account would have ended the deferral. Postponing its check to the locks would be wrong: a later deferred `INSERT` could
supply the missing key. So the check runs at once, and takes the key's shared lock before the earlier statements' row locks. The wait for those is
no part of a deadlock, and ends with the undo. But a wait for a second key, while the first is held, can close a cycle that statement order would not.
So this needs the setting, also in a pipeline.

## Checks

- `deferred_statements_test.cc` has each outcome of a race, and compares random pipelines with and without deferral.
- `test_sql_deferred_locks.py` replays six concurrent clients' commits on PostgreSQL, in the order of a counter that each updates last.
- Three clients of the promise check use the setting under every fault.
