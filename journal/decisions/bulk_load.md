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

## Parallel loads over a network

On separate machines a large ledger loaded at 190,000 rows/s. The target is 70% of what the writer's link allows.

The figures below come from two network namespaces, joined by a program that delays packets and caps their rate. The
writer was in one, and the client and six storage nodes in the other. The machine's load average was 70 to 90 on 32
cores, so the link was also run four times slower, at 96 MB/s with an 8 ms round trip, where CPU time matters less.

An account takes 70 bytes of redo for each copy, and an entry with its index entry 82. A link of 360 MB/s therefore
allows 850,000 and 730,000 rows/s. The writer spends 3 to 7 µs on a row, and a load in key order reads no pages.

The guess was that the prewriter's pacing, or evictions that wait for durability in a small cache, left the link idle.
Both were wrong: the client did. Each `COPY` takes two round trips to the writer and one to storage, and one connection
overlaps them with nothing.

| Slow link, one run each | Cache | Share of the link |
|---|---|---|
| One connection, 5,000 rows for each `COPY`, as `hexad bench` loaded before | 128 MiB | 25% |
| Eight connections, each with its own range, 5,000 rows | 128 MiB | 85% |
| The same, 15,000 rows | 128 MiB | 95% |
| The same, entries with their index in key order; 32 connections | 128 MiB | 96%; 98% |
| One connection, 50,000 rows | 32 MiB | 74% |
| Eight connections, own ranges, 50,000 rows | 32 MiB | 95% |
| Eight connections that take 5,000 rows in turn; 50,000 rows | 32 MiB | 87%; 97% |

At 360 MB/s and 2 ms, six loads of accounts ran at 481,000 to 739,000 rows/s, which is 56% to 87%, with a median of 67%.
They competed for CPU with the rest of the machine.

What a load in key order costs the writer, and nothing was done about: row locks 15%, `memmove` 12% (a third of it in
copying frames into the six streams), a descent for each key 9%, and sorting two trees' interleaved writes 4%.

## Keys that miss the cache

`COPY` checked each row's unique keys by a descent of its own, so a scattered key cost a round trip to storage. It now
announces up to 128 keys at a time to the prefetcher, as pipelined statements do.

| Random primary and index keys, 3,000,000 stored rows, 32 MiB cache, 2 ms; three runs | Before | After |
|---|---|---|
| One connection, rows/s | 156 to 169 | 7,400 to 9,100 |
| Eight connections, rows/s | 1,160 to 1,260 | 17,600 to 24,400 |
| The writer's CPU time for each row, µs | 370 to 850 | 49 to 67 |

Announcing every key made a load in key order 5% to 10% dearer (4.61, 5.00 and 4.82 µs for each row, against 4.25, 4.76
and 4.37). A batch whose keys share one cached leaf is therefore not announced. One of the three runs above precedes
that exception. With it, a table with a unique index still cost 1% to 8% more than before in one series (5.42, 5.28 and
5.60 against 5.15, 5.24 and 5.19), probably because its index keys are encoded twice. Over the delayed link, the two
builds did not differ.

Such a load remains 30 times slower than one in key order, as it reads two pages for each row. So `hexad bench` draws each
initial idempotency key from an interval of its own, in ascending order. Building the index afterwards is no option
there: its entries must fit into half of the cache.

## Waves of splits

A bulk load filled every leaf to 15/16. Under uniform insertions, all leaves then became full at about the same time. On
100,000,000 indexed entries, successive runs sent 438, 682, 1,174 and 1,748 bytes of redo for each row change, and
received 150, 293, 612 and 1,618 bytes of reads. The rate fell from 157,000 to 105,000 row changes/s, the last run with
twice the connections. The first run had flattered the system as much as the last one hurt it. Glombiewski, Seeger and
Graefe describe this in "Waves of Misery After Index Creation" (2019).

A leaf whose keys are sparse now gets a fill drawn from the distribution of a tree that has grown by random insertions. Six
runs after such a load sent 529 to 593 bytes, and received 210 to 309. Keys count as sparse if neighbours differ five or
more bytes before their end, so consecutive integers still fill 15/16.

The cost is space: such leaves start 69% full, also where no key will ever fall between them, as in an index on a
timestamp. The first version also gave an inner node one child if its keys had over 2 KiB; a piece now has at least two cells.
A commit of a few dozen leaves also reaches the page limit of a tiny cache sooner: simulator seed 4081349 on e7fd0ef changed
36 pages instead of 32, against a limit of 34.
The refusal was correct, and the workload's bound omitted inner nodes, bitmaps and the format page. Seed 5020064 on f5a186c fails
with the same error. A trace of it on 6d5c0c9 showed a correct refusal too: the commit needed 25 new pages and 12 existing ones, all on the
paths to its keys, so no page was counted twice. The fill is unchanged, and the bound [now counts those pages](../bugs/loosened_checks.md#errors-in-the-simulator).
