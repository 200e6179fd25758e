# Row identity under READ COMMITTED and REPEATABLE READ

Locks and versions are on keys, and a page keeps no chain of row versions. PostgreSQL's locks are on rows. Hand-written
interleavings of single-row statements matched PostgreSQL, and hid four wrong answers:

| Level | Schedule | Wrong answer |
|---|---|---|
| READ COMMITTED | `DELETE ... WHERE id IN (1, 2, 3)` waits for row 2, and rows 1 and 3 are committed meanwhile | It deleted row 3 but not row 1: half of a transaction. Each key was read in the latest state |
| READ COMMITTED | A scan waits for a key that is deleted and inserted again, together with other rows | It acted on the one new row whose key it had seen |
| REPEATABLE READ | An insertion of a key that was deleted after the snapshot | The snapshot's row vanished from later reads |
| REPEATABLE READ | `ON CONFLICT DO NOTHING` finds an invisible row in a new index | The row was skipped. An index is loaded before its commit, so its pages looked older than the snapshot |

## One key takes no snapshot; more keys do

A statement on one row takes effect when it gets the lock, which is a correct order, and it needs one descent. That
argument fails for two rows, so a list of keys now reads at the snapshot and then locks, like a scan. One key keeps
the short path: at the durable snapshot, a hot row is nearly always an old page version.

## Telling a new version from a new row

| Option | Result |
|---|---|
| Run the statement again at a new snapshot whenever a locked row has changed | Not built. `FOR UPDATE` may have sent rows already, a scan of a busy table might never end, and results would differ from PostgreSQL's |
| A row id in each cell | Not built. It costs bytes in every row and in the redo of every insertion, and stored rows have none |
| Compare the stamps | Wrong. A deletion and an insertion in one transaction are one replacement, and a stamp can repeat |
| Look the key up in the writer's log of erasures, which REPEATABLE READ already had | Chosen. Only rows whose leaf changed during the statement pay for it |

The write set now remembers a key's first erasure, so a replacement is logged too. The log is bounded, and what it has
dropped must give 40001. It used to have one horizon, so a purge of one table would have failed long statements on all
others. It now has one for each tree and cause, which doubled an entry to 32 bytes.

A changed primary key used to count as a deletion, so a waiting scan silently missed the row. Following it needs the new
key in the log, and a scan that can meet a row twice. It gives 40001 instead, as PostgreSQL does for a row that has moved to
another partition.

Under REPEATABLE READ, showing both the deleted row and the new one would need two entries with one key, so the insertion
gives 40001. The check moved from SQL into the engine, where it needs no second lookup unless the leaf has changed.
`ON CONFLICT` now checks the row rather than its index entry, which an update of other columns leaves unchanged.

## Random schedules

`tests/integration/test_sql_schedules.py` runs each statement on both servers, and compares responses and who waits for
whom. PostgreSQL is limited to index scans, so both lock rows in one order. Where a documented wait differs, the blocker
is rolled back and the responses must still be equal. It does not cover two statements that one commit wakes, which race.

The old code failed five seeds in the first 12 s. After the fixes above, 150 seeds at each level passed, and it was a
wrong guess that nothing was left: a longer run failed about one seed in 170. Most were deadlocks that PostgreSQL does
not have. `ON CONFLICT` kept the lock of its absent target key while it waited for another unique key, in the opposite order
to a plain insertion. It now releases that lock, inserts in the order of the indexes, and checks its target again after any
duplicate. Checking again only after a duplicate of the target, as PostgreSQL does, would let two equal upserts fail with
23505 on the primary key. The other failures were deadlocks through the documented extra waits.

Later failures were faults of the test: it did not recognize that second check under REPEATABLE READ, and it mistook
which of two successive deadlocks came first. The final version passed seeds 2,600 to 3,699 under READ COMMITTED, and 1,750 to
2,999 under REPEATABLE READ: 97,000 equal responses, among them 957 deadlocks, and 515 permitted differences.

## Cost

CPU time on a heavily loaded machine, alternating, before and after:

| Benchmark | Before | After |
|---|---|---|
| `statement_benchmark`, prepared, ns (five runs) | 391 to 451; median 403 | 382 to 479; median 400 |
| `statement_benchmark`, engine alone, ns (five runs) | 199 to 226; median 218 | 193 to 227; median 204 |
| `ledger_benchmark` on two threads, µs a row | 2.14; 2.05; 2.30 | 2.29; 2.23; 1.96 |

Simple queries first seemed 60% slower. The cause was the test fixture, which kept a plan for each portal address that it
had ever seen, so its cost depended on the allocator's reuse of addresses.
