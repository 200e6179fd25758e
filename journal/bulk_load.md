# Bulk loads and index builds

The target is `COPY` and `CREATE INDEX` at twice the speed of PostgreSQL with four of six copies. On a quiet machine, at
1,000,000 rows of 190 bytes, they ran at 0.75 and 0.5 times its speed.

Figures for single changes come from alternating two binaries on a 32-core virtual machine, with nothing else running in
it. Its host was shared, and one core's speed changed by a factor of 1.8 from run to run, so small differences mean little.

## What the profile showed

A `COPY` took 3.6 s in three serial phases: 1.4 s to fill the write set, 0.75 s to plan and apply one commit, and 1.4 s
to compress and replicate it. The commit was one transaction in the log, so every other session's commit waited behind
it, for over a second. An index build went the same way, with about 100 bytes of bookkeeping for an entry of 8 bytes.
Page faults, at about 1 ms for each megabyte that is touched first, took almost a third of the session's time.

## Options for COPY

| Option | Result |
|---|---|
| Only make each phase faster | Not built. Replication alone is 1.4 s, so the sum could not reach the target, and other commits would still stall |
| Lock an empty table exclusively, and load it in place | Not built. It blocks other loaders, which PostgreSQL does not, and helps only empty tables |
| Keep the run only in a private tree, outside the write set | Not built. It saves the write set's memory, but a read, a savepoint or one key out of order must move it all back |
| Keep the write set, copy the run to a private tree as it grows, and graft its leaves at the commit | Chosen. The private tree is only an accelerator that can be discarded at any time |

The graft has to keep one invariant of the engine: a leaf that takes over keys gets a record. Hints, the REPEATABLE READ
check, the output barrier and the verifier all read a leaf's LSN, and a prewritten leaf is older than snapshots that must
not see it. Treating a graft as a schema change would have needed a change in each of them. An empty record for each
leaf needs none. It costs a few bytes of redo for each page, and the leaves must be cached at the commit, as before.

| 500,000 rows | Before | Ascending runs | Also sorted at the commit | PostgreSQL |
|---|---|---|---|---|
| In key order, s | 2.41 | 0.80 to 1.18 | 0.78 to 0.99 | 2.09 |
| With a secondary index, s | 3.92 | 1.00 to 1.81 | 1.48 to 1.68 | 2.24 |
| Shuffled, s | 1.75 | 1.84 to 2.53 | 1.53 to 1.87 | 2.64 |
| Longest concurrent commit, in key order, ms | 1,176 | 23 to 39 | 37 to 60 | 239 |
| The same, shuffled, ms | 753 | 694 to 940 | 78 to 91 | 193 |
| The writer's peak memory after the first, MB | 838 | 560 to 578 | 565 to 576 | |

The first and last columns are one run each, and the others are three or four.

## Index builds

The entries skip the write set. They are sorted in chunks of 512 KiB, packed, and merged into the same small commits, so
no step runs for long without yielding. That took 1,000,000 rows from 0.9 to 2.3 million rows/s.

The profile then showed a descent for every entry, although each batch had one hint for all. The commit reserved pages by
key and value bytes alone, which is half of what small entries need. So every batch failed, invalidated its hint, and ran
again. Counting each cell's overhead gave 3.5 to 4.0 million rows/s, and 5.2 to 6.4 million on a fast core.

## Row locks

The session's thread was saturated for the whole `COPY`, and the sealer's two-thirds busy. Row locks took 28% of the
session: a million locks are 32 MB of small tables, so each is a TLB miss under nested paging.

| Attempt | Result |
|---|---|
| Prefetch the slot just before the descent | No gain. GCC had deleted the prefetch, because its function had no other effect |
| Decode one row ahead, and prefetch its slot | 568,000, 635,000 and 626,000 rows/s against 557,000, 611,000 and 523,000, with the inline key comparisons below. Most of the stall moved to the prefetch. Kept |
| Compare keys inline instead of by `memcmp` | `memcmp` fell from 4.5% to under 2% of the session. In the sorter it showed no gain, and was taken out again |
| Decode 32 rows ahead, prefetch their shards and then their slots in separate passes, and release in the same way | Half of the remaining stall was the shard's line, and a prefetch between two locked instructions overlaps with nothing. Row locks fell from 27% to 13% of the session. 580,000, 561,000 and 652,000 rows/s against 443,000, 597,000 and 545,000. Kept |
| Huge pages for the whole heap | 294,000 and 423,000 rows/s against 364,000 and 441,000, in one noisy pair |
| Implicit locks as in InnoDB: a later writer finds the key in the loader's run, and takes the lock on its behalf | Not built. It would remove the last 13%, and needs a change in every path that takes a lock |
| Give adjacent keys one shard | Not built. The hottest accounts would share a cache line |
| Lock the whole table while no other writer wants it, and take the row locks when one does | Not built. It removes the 28%, but the arriving writer waits about 0.4 s for each million rows |

The session is still saturated, with a flat profile in which the kernel has 29%, for receiving and for page faults in the
write set. The sealer's thread is now 85% busy, with LZ4 and with its share of the sends, so both must get faster together.
Accordingly, the batched prefetches do not show beside PostgreSQL: 1.62 times its speed before, and 1.68 after, with ranges
that overlap. The target of twice is missed.
