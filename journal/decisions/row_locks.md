# Hot row locks and large commits

[The commit path](commit_path.md) covers the lock table, its wake-up order and lock reservations. Two targets remained:
50,000 updates/s of one account that every transaction changes, and a low p99 beside transactions of 10,000 rows.

The tables come from one cluster on a 32-core virtual machine, with an experimental build that switched one mechanism
off and on between runs of 2 s.

## Deferred locks (8e74a18)

The hot account took 10,000 to 19,000 updates/s. It is the first of about twelve rows, so its lock was held for the whole
transaction, about 40 µs, most of it for cache misses on other rows. The target allows 20 µs, including the handover.

| Option | Result |
|---|---|
| Prefetch again when a waiter is woken | Already done. The statements alone still take too long |
| Run the hot update last | Not built. Reordering statements changes which error is reported, and what a later statement reads |
| Merge commutative increments at the commit | Not built. A `CHECK` on the balance needs the value, and it serves one statement shape only |
| Run the buffered statements without locks, then lock, and repeat only those whose leaves have changed | Chosen. A hold shrinks to one repeated statement and the commit, about 14 µs |

Nothing is flushed to the client before the locks are held. Any outcome other than one written row undoes the statements
and handles their messages again with ordinary locking, so errors, zero counts and their order are never speculative.
Validation compares the leaf's latch version instead of the row, because that is one load. A change to a neighbouring row
costs only a needless repetition. The [safety review](safety_review.md) lists the hazards.

| `hexad bench --hot-account`, alternating | Without deferral | With |
|---|---|---|
| Updates of the account a second | 18,200; 17,200; 15,600 | 59,000; 51,000; 60,400 |
| p99, ms | 48; 62; 65 | 16; 20; 17 |

The same commit made waiters refresh their reads before they compete, spin without the shard's lock, and wake only after
the release. Both columns include the last two. The rate without deferral is no higher than before the commit, so by
themselves they gain nothing measurable. Interactive clients gain nothing either: their holds are round trips.

## Shorter latch holds (d75bee3)

Beside batches of 10,000 rows at 500,000 rows/s, the online p99 was about 150 ms. A batch latches thousands of leaves and
does not yield while it holds them. It took its cache misses under those latches, and two batches waited for each other's
latches while each held its own and blocked its loop.

| Option | Result |
|---|---|
| Split a large commit into several log transactions | Not built. Readers and recovery would need undo |
| Let large commits take turns, suspended, and repeat their searches and prefetch before they latch | Chosen, from 256 leaves on. The online p99 fell from about 150 ms to 20 |

Those two figures are from the time of the change, and include a longer polling period for latch waiters. A later run
switched off only the turns and the repeated searches, beside 250,000 online row changes/s:

| Alternating | Without | With |
|---|---|---|
| Online p99, ms | 30; 22; 20 | 17; 19 |
| Batch rows/s, of 500,000 offered | 205,000; 205,000; 205,000 | 175,000; 145,000 |

The batches did not reach their rate in these short runs, and a third run with the change was cut off. The figures suggest
that much of the first gain came from the polling period or has since been made elsewhere, and that taking turns costs the
batches some throughput when they are behind. One full `scripts/bench settlement` at b0a705c, on an idle machine, did reach
502,000 batch rows/s, with an online p99 of 16 ms. What remains of the p99 is in the log: sealing and sending a commit of 1 MB delays the commits
behind it by about 8 ms.

## Bulk transactions

A million locks do not fit in the processor's caches. [Bulk loads](bulk_load.md#row-locks) has those measurements.
