# Index builds of any size, beside writers

**Problem.** A build sorted in memory, so it failed beyond about 75 million rows on any machine, and it blocked writes throughout.
A scan at one snapshot also expires after a minute.

## Any size

Sorted runs could go to local files, but a server has no disk of its own to size, encrypt or clean up. They go to temporary trees instead.
A tree that no commit has published is freed after a failover, so nothing leaks. The price is that a large index is written to the volume twice.
64 runs of one size are merged into one, which bounds the cursors.

Scans renew their snapshot four times a second. Under a lock the table does not change, and the concurrent build does not need one snapshot.

A `COPY` cannot know its size in advance, and a small one must not take a table lock. So it inserts rows until half of the transaction's
limit, and only then builds the table anew, from its rows so far and the rest of its input. It does so only if the table had fewer rows
than it has inserted, which at most doubles the work.

## Beside writers

| Option | Why not |
|---|---|
| Writers maintain the index while a backfill inserts row by row | Each entry is a random write, with a lock or a timestamp to order it against writers. A sorted load appends whole leaves |
| One change log, drained while writers add to it | The build's erasures would have to lock what writers write |
| **A change log that is replaced at each round** | Chosen. A replaced log no longer changes, and is keyed by entry, so the last change wins and the build applies it in index order |

Replacing the log needs a moment without writers. A waiting lock request makes later writers queue, so the build asks for 20 ms at a time.

The scan is no snapshot, so it can see two rows with one unique key that never coexisted. Such entries wait in memory, and count as
duplicates only if they remain after the last log.

The index's tree exists before it is complete, so a REPEATABLE READ snapshot that has the tree may lack entries. The last commit creates
an empty tree as a marker, and a transaction uses the index only if its snapshot has that.

**Measured** at 80ebba6 on 32 cores, three runs (`scripts/bench index --scale 0.3`): a unique index on 3,000,000 entries, under 25,000 row
changes/s, takes 1.3 to 1.6 s. That is 1.6 to 1.9 times as fast as PostgreSQL, and the target is 2.

## Without excluding writers

That design never ended while transactions of over 20 ms overlapped, or while writers filled a log faster than one thread applied it. Longer
attempts would have blocked writers for as long as the longest transaction. The build now changes states under a shared lock and waits for earlier
writers, and writers maintain the tree after the scan, so there is one finite log (`concurrent_index_build.h`).

A writer with an old plan can then commit after one with a new plan, so a log's order means nothing: each logged entry is checked against its row. Locking
the row for that would make `NOWAIT` and `SKIP LOCKED` see the build, so both sides lock the entry instead. The figures below precede this change.

## A long log in a small cache

`limits/writers_outpace_concurrent_index` builds 64,000 entries of 256 bytes beside 16 writers, with a cache of 16 MiB. These are single runs on a shared machine
at a load average near 100. The first and last rows ran side by side. Times are in seconds.

| Version | Scan and load | Logged entries | Reading the log | Repair | Total |
|---|---|---|---|---|---|
| Serial batches of 128 | 11.7 | 169,000 | 3.2 | 25.0 | 40.2 |
| Eight concurrent batches, which postpone locked entries | 11.4 | 169,000 | 2.1 | 6.8 | 20.4 |
| Also buffers for the merge of runs | 4.1 | 76,000 | 1.2 | 3.0 | 8.6 |

**The repair** waited for three rounds of page reads in each batch, and for a writer's commit at each locked entry. Batches of 512 had taken as long, and of 2,048
longer. Now eight transactions repair batches on the session's loop, and an entry that is locked joins the next 2 MiB of the log. The build waits for a lock only when
it can read no more of the log. Sixteen transactions were no faster.

**The load** was expected to wait for durability, and did not: 9.3 of its 10 s were in the merge of five spilled runs. The writers turned the cache over faster than the
merge consumed a run's read-ahead, so the window shrank and leaves were read one by one. Each run now copies up to 512 KiB at a time, within the sorter's memory.
A shorter load also leaves a shorter log.

**Writers** read each entry's leaf when they locked it, 100 serial reads in a statement of 50 rows, and the slowest statement took 2 to 3 s. They now lock an entry that
cannot conflict without reading it, and the commit reads all leaves together. In three runs they completed 5,600 to 6,600 statements instead of about 2,000, and the slowest took 0.6 to
2.0 s. They also compete more with the build, which took 7.8, 12.0 and 12.8 s.

With all three changes, old and new side by side took 39.3 and 12.2 s at a load average of 140. At 180 to 190 the new one took 24 to 33 s, and at 240 to 280 both exceeded the case's 45 s, twice.
Page reads then limit every phase, and 24 transactions were no faster than eight. The rows' reads are two thirds of the repair.

A log that needs no row reads was considered and not built. Writers that maintain the tree would have to erase their entries from the log too, which doubles their random writes.

## The latency of other commits

In those runs the longest time without a commit was 16 to 34 ms, but the p99 latency during the build was 104 to 250 ms. The loader kept 24 batches of
512 KiB undurable, and a commit is durable only after everything before it in the log. So each waited for 12 MiB to reach four copies. While others commit,
a build now keeps four batches in flight. A bulk `COPY` keeps 24, since its own connections would count as others.

3,000,000 entries under 5,000 row changes/s, with the whole cluster on four cores of a busy machine. The versions alternated, twice.

| Batches in flight | p50, ms | p99, ms | Longest pause, ms | Build, s |
|---|---|---|---|---|
| 24 | 249, 260 | 445, 442 | 52, 81 | 4.0, 3.6 |
| 4 | 57, 50 | 171, 147 | 89, 71 | 4.5, 5.6 |

The build takes longer, which is the better trade for a statement whose purpose is not to disturb writers.

## What limits its speed

One thread does everything. In a profile of 3,000,000 entries it spent about 24% on scanning and encoding, 15% on sorting chunks, 25% on merging them, and
36% on committing leaves. Most of the merge was cache misses, because it reads more chunks than the processor follows. A prefetch lowered the
thread's time from 1.12, 1.24 and 1.10 s to 1.14, 1.08 and 0.98 s. Above 256 MiB every entry is committed twice.
In a build that spilled, those commits were about half of the thread's time, spread over many small functions.

The [query threads](parallel_queries.md) could scan and sort, which is at most 39%. That was not built: a build renews its snapshot as it
scans, and the workers share a fixed one.

## Against the targets

[The manual](../../docs/schema.md#building-an-index-on-a-busy-table) has the one run on 10,000,000 entries, which spill. The pauses are within the target of 50 ms.
The speed misses the target of twice PostgreSQL's, for the reasons above. The preceding benchmark had been killed, and may have left processes running.
100,000,000 rows have not been tried.

## The writer's death at 100,000,000 rows

One run of each size, on a shared machine of 125 GB: `hexad local up` with its defaults on tmpfs, commit 83463237, and no other load. Each cell has the GiB after the table's load, and the highest until 3 s after the build.

| Entries | The writer | Five replicas | Twelve nodes | Their files |
|---|---|---|---|---|
| 3,000,000 | 2.1, 2.7 | 3.2, 3.9 | 2.0, 2.6 | 2.2, 2.9 |
| 10,000,000 | 3.6, 5.8 | 6.9, 7.4 | 5.3, 8.7 | 5.0, 7.9 |

A build adds 40 to 50 bytes for each row and copy to the files, its spilled runs included, so it needs no outsized temporary space. But the processes' memory is not flat: it grows towards their configured sizes,
of 7 GiB of cache for each server and 2 GiB of redo for each node, which are 66 GiB together before the nodes' page caches. `local up` derives those from the machine's memory, and does not count files on tmpfs, which by extrapolation take
over 60 GiB at 100,000,000 rows. The sum exceeds the machine, and the writer is its largest process. That supports the kernel's OOM killer as the cause, but does not show it: that size was not repeated.
