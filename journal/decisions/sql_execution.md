# Parsing and executing SQL

The target is 1,500,000 prepared statements a second, so the SQL layer may add a few hundred nanoseconds to each, and
nothing that cores share. Simple queries, scans and bulk loads should be no slower than PostgreSQL's.

All figures are from a 32-core machine that other work kept at a load average of 50 to 100, so they are noisy. They are
the range of three runs unless stated.

## Prepared statements

A plan belongs to one session and keeps its buffers; each expression node keeps its last result. The plan is checked by
comparing one catalog version. `UPDATE` and `DELETE` by primary key lock and read in one descent, without a snapshot.
Sharing plans between sessions [came later](cold_sessions.md).

`statement_benchmark` runs ledger transactions that roll back, and reports the cost of a statement:

| Path | Time | C++ allocations |
|---|---|---|
| The same engine calls, without SQL | 245 to 256 ns | 0 |
| Prepared | 352 to 494 ns | 0 |
| Simple query, parse tree reused | 3.3 us | 32 |
| Simple query, parsed each time | 24 us | 33, and libpg_query's own |

The first version of the by-key path kept the lock of a key that matched no row, which blocked an `INSERT` that
PostgreSQL lets through. It now takes a savepoint (one `push_back`) and releases the lock. It still waits for an
uncommitted `INSERT` of the key; avoiding that needs a snapshot read first, a second descent on the main path.

## Simple queries

libpg_query's protobuf output dominates a parse. In a profile of multi-row `INSERT`s and short `SELECT`s, sizing, packing
and unpacking took 38% of the samples, and PostgreSQL's own lexer and grammar 3%.

| Option | Result |
|---|---|
| Parse every query | 24 us a statement |
| Cache the tree by the text without its literals, and bind again with the new literals | 3.3 us. Chosen |
| Cache the plan too, with literals as parameters | Not built. A literal's value decides its type, and `ORDER BY 1` and `varchar(5)` are not parameters |
| Read libpg_query's raw tree | Not built. It needs PostgreSQL's internal headers and a function that is not public |

A shape that is new each time stays slower than on PostgreSQL: 3,000 such point reads took 453 and 492 ms against 184
and 176 ms (two runs). Multi-row `INSERT`s of 3,000 rows took 767 to 938 ms for 30 against 1,032 to 1,199 ms when the row
count repeats, and 1,465 and 1,950 ms against 814 and 1,091 ms when it never does.

The lexical pass that finds the literals also bounds the depth of the tree, because the library's output functions
recurse without a check. Counting brackets is not enough: `1+1+1`, `x::int::int` and `UNION` chains nest without any.

## Wide index ranges

The planner has no statistics and always preferred an index with a bound. On 1,000,000 rows, `sum(n) WHERE k > 5` then
took 1,607 and 1,737 ms, against about 120 ms for a filtered scan: a lookup costs about as much as 12 scanned rows.

| Option | Result |
|---|---|
| Always use the index | 1,607 and 1,737 ms |
| At each execution, estimate the range's share from the index's inner nodes, and scan above 1/12 | 108 to 122 ms (PostgreSQL: 164 to 244 ms). Chosen: nothing to gather, and it sees parameter values |
| Sort the row keys before the lookups | Not built. A range of 2% is still slower than PostgreSQL's: 28 to 54 ms against 14 to 30 ms |

## Scans and bulk work

The same table (bigint key, int, numeric, 64 bytes of text), on a local cluster of six storage nodes. PostgreSQL 15 ran as
a single node with `fsync=off` and no parallel workers, so for writes it does much less than Hexad.

| Statement | Hexad, ms | PostgreSQL, ms |
|---|---|---|
| `count(*)` | 42 to 70 | 44 to 107 |
| `sum(n) WHERE k % 3 = 1` | 74 to 131 | 72 to 149 |
| `ORDER BY n DESC, t LIMIT 10` | 127 to 204 | 142 to 272 |
| Sort of all rows | 884 to 1,234 | 1,552 to 3,004 |
| `COPY TO`, through psql, with TLS only on Hexad | 736 to 949 | 676 to 846 |
| `COPY FROM` | 2,889 to 3,137 | 1,365 to 2,311 |
| `CREATE INDEX` on the int | 1,719 to 1,824 | 714 to 942 |

The last two led to [bulk_load.md](bulk_load.md).

## Beside PostgreSQL with four of six, on a quiet machine

The first ratios, from the overloaded machine, put point reads at 0.33 of PostgreSQL and ranges at 0.4. On a quiet one the
same binary gave 2.1 for point reads, 2.4 for key ranges and 1.2 for index ranges, so none of them needed work.

sysbench with 384 threads seemed slower than with 96, on both databases. Its per-second figures showed why: the client
spends its first two or three seconds in LuaJIT's compiler. With 256 threads, `oltp_write_only` gave Hexad 16,000, 18,700
and then a level 34,000 transactions/s, and PostgreSQL 13,000, 13,600, 15,600 and then 17,500. The benchmark now leaves
those seconds out. Half of the writer's time in `oltp_read_write` is in the kernel, for 20 round trips a transaction.

A full scan spent a fifth of its time on store-forwarding stalls, where GCC copied a `string_view` through the stack,
and another fifth on waiting for the next leaf and its frame. Assigning the fields separately, prefetching four lines of
the next leaf for each row, and decoding a row in one flattened function were not timed apart. Together they took a
filtered scan from about 12 million rows/s to between 17 and 20 million, on a fast core.

That left a scan of 1,000,000 rows at 0.72 of PostgreSQL, which uses three processes for it. The profile was flat, with
about ten calls for each row. These were removed together: the scanner's and the accumulator's common cases are inline, a
filter of comparisons and `AND` builds no boolean values, strings of different sizes are unequal without `memcmp`, and each
column's encoding is looked up once for the plan. Two clusters ran side by side, and each query alternated 15 times:

| Least, median and greatest time, ms | Before | After |
|---|---|---|
| `count(*), sum(k) WHERE pad <> ''` | 75, 89, 116 | 32, 60, 77 |
| `count(*)` | 28, 42, 48 | 27, 34, 52 |
| `max(pad) WHERE k > 5 AND k % 3 = 1` | 52, 98, 122 | 51, 89, 116 |

In `scripts/bench sql`, the scan went from 13.1 to 20.9 million rows/s, which is 1.31 times PostgreSQL.
The floor for one core is the 27 ms of `count(*)`. Two further steps were not built. Returning a leaf's entries in one call would
check for cancellation less often. A parallel aggregate needs a transaction and a copy of the plan on each thread.

In sysbench the client uses more CPU than the writer, and a fifth of its share is TLS, which the peer does not have. A fifth of
the writer's samples are in waking the client's threads. In `oltp_read_write`, eight of a local cluster's twelve session threads are saturated
while a fifth of the cores are idle. With 20 threads, `oltp_write_only` gave 28,100 and 32,700
transactions/s against 26,700 and 28,600, and `oltp_read_write` 12,800 against 9,300 and 11,400.

Simple queries were timed again, once each, with one client and TLS only on Hexad. Protobuf packing remains the cost of
a new shape. Sharing one tree between `INSERT`s that differ only in their number of rows would remove the worst case.

| Simple query, us | Hexad | PostgreSQL |
|---|---|---|
| Point read, same shape | 75 | 143 |
| Point read, new shape | 139 | 115 |
| `IN` list of 1 to 300 keys | 764 | 2,049 |
| `INSERT` of about 1,000 rows, a new count each time | 12,400 | 7,600 |

## CREATE INDEX beside readers

A second lock name for readers would have needed no change to the tree locks. But a schema change then takes two locks,
and deadlocks with a transaction that upgrades its own. So there are four modes, and as in PostgreSQL an upgrade goes
before the waiters that its owner already blocks.

## REPEATABLE READ with several trees

Two ways of reading trees from different moments together were found by reasoning, and both now fail with 40001. An index
or a rebuilt table that is newer than the snapshot looks empty. And inserting a key that was deleted after the snapshot
hides the old row in one tree, while the old row's entries in the other trees still lead to it.

A write after an index build used to fail too, and need not. It does not read the new index, and any row that it may
change is the same as at the snapshot, so the row's entries are the ones that the build made.
