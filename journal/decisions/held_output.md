# Holding client output until it is durable

## Problem

A commit releases its row locks before its redo is durable, so later transactions observe undurable data. I11 says that
no client may learn of it. The protocol front end must enforce that without giving back what early lock release gains,
at about 1,500,000 Bind/Execute pairs per second.

## Options

Only the last was built. The others were rejected by reasoning, and were not measured.

| Option | Consequence |
|---|---|
| Wait for durability in every statement that observed an undurable commit | The wait holds the row lock, so a hot account gets one update per quorum round trip |
| Wait at each Sync, in the session's fiber | A connection has one transaction in flight, however deep its pipeline |
| One fiber that polls the barrier between messages | An acknowledgement is stuck while the next transaction waits for a lock or a page |
| A second fiber per connection that sends sealed ranges of output | One more context switch per reply, and one more stack |

The session seals its output at each Sync with the barrier of that moment, and runs on. The sender runs only when the
session suspends, and writes every range that is satisfied by then at once, so no timer or size threshold is needed
for batching. Output is held by default. The exemption covers a bare write tag in a block, with the ParseComplete,
BindComplete, ParameterDescription and NoData of the same statement. Exempting those for any statement would let a
client discover an undurable table by preparing a statement on it.

With the ledger on an in-memory volume, `strace -c` counted 3,666 `recvfrom` and 3,662 `sendto` calls in one second.
An idle TLS connection that has run one query adds 64 KiB to the server's resident memory (900 connections).

## Refusals

The first version took the barrier when it sealed, and never lowered it. The promise check then found that below four
copies a new write was not refused if its leaf had a commit waiting for a quorum, as every leaf of a busy table has. The
statement observed that commit, was refused at its own commit, and its 57P03 was held: the client waited 30 s and got
08007 for a write that had no LSN. On an idle table the refusal took 68 ms, which is why no earlier test saw it.

Three changes fix it, and none is enough alone:

- A statement that writes or locks rows is refused before it reads any. Otherwise it may fail first with a 23505 that
  must be held. Preparing one is refused only while the catalog is undurable, so a client can still connect and prepare.
- Each message records the session's observations when it is produced. Otherwise the tag of a pipelined BEGIN waits for
  what later statements observed. A refusal and a rollback record none, and a row description only the catalog's LSN.
- After a refusal or a rollback, the session discards the observations that no output carries. Otherwise its next read
  takes a snapshot that includes them, and is held. A transaction that survives at a savepoint keeps them, because its
  remaining writes may be derived from them.

The cost is an atomic load per write statement and a virtual call per held message. It was not measured. A refusal still
waits behind the same connection's earlier held output, because replies are ordered.

## A wrong guess: the leaf tells a lock's holder all it must see

Locks are released before the commit is durable, and snapshots start at the durable position. So taking a row lock raises
the session's snapshot to the last commit of the row's leaf. That misses a holder that locked the row and changed only
other rows, which is how an application guards an account while it sums the entries and adds one. Eight clients that each
appended 50 entries, numbered by counting under such a lock, produced 200 distinct numbers instead of 400. The isolation
tests missed it because they wait for each COMMIT's reply, and by then the commit is durable.

| Option | Objection |
|---|---|
| Keep such locks until the commit is durable | One transaction per round trip on a hot account |
| Rewrite the locked row | Redo for nothing, and a false 40001 under REPEATABLE READ |
| Raise every locker's snapshot to the newest commit | Reads a cache line of every loop, and holds each reply for unrelated commits |
| Record the commit in one of 1,024 words, chosen by the lock's hash (chosen) | One more load per lock; a collision can hold a reply for an unrelated commit |

Only the last was built. Its cost was not measured.

## Prefetching for a pipeline

Statements run in order, so a pipelined transaction took its cache misses one after another, with row locks held.
The front end now decodes the buffered Bind messages ahead, 64 at a time, and announces each primary key to the engine.
Those parameters are decoded twice. The first version did this only after recent misses or lock contention. The second,
which is kept, does it for every pipeline, because the engine now reuses the lookups that it makes for announced keys.

`hexad bench --skip-load --duration 3` on nine storage nodes, with a 32 MiB cache and four session threads, alternating.
The 32-core machine had a load average of 80 to 125 from other work.

| Version | Workload | Row changes/s without | With |
|---|---|---|---|
| First | 1,000,000 accounts, uniform, 8 connections | 3,916, 4,022, 6,379 | 5,565, 4,344, 8,168 |
| First | 1,000 accounts, Zipf, 128 connections | 47,510, 50,671, 37,501 | 34,883, 39,543, 48,314 |
| Second | 1,000,000 accounts, uniform, 8 connections | 13,343, 10,371, 16,322 | 6,043, 19,348, 17,065 |
| Second | 1,000 accounts, Zipf, 128 connections | 67,994, 101,490, 77,245 | 85,520, 91,654, 64,184 |

The spread between runs exceeds the differences, so these figures show neither a gain nor a loss. A simulated test does
show that ten pipelined updates of uncached rows have at least nine page reads in flight at once. The effect on
throughput needs an idle machine.
