# The commit path

Figures are from `ledger_benchmark` (the engine alone; 1,000,000 accounts; 16 threads and 1,024 sessions unless stated)
on a 32-core virtual machine that was shared with builds. "Runnable" is the number of runnable tasks when a run began.
Above about 25, scheduling delay dominates every contended figure, and the same binary varied ninefold. Byte counts and
profiles are reliable; throughput comparisons are indications only.

## Problem

Commit 1,500,000 row changes/s from many threads, with about 1 µs of engine time each. With Zipf keys, the busiest
account is in about 7% of the transactions, so at that rate its lock changes hands 10,000 times a second, and a
transaction must hold it for well under 100 µs.

On this machine a dependent memory access measured 163 ns within 4 MiB and 254 ns within 512 MiB. A descent makes about
ten. So the roofline is the number of cache misses in sequence, not instructions.

## Plan, then apply

A commit latches its pages and writes their redo without changing them, appends it, and applies it through the function
that replicas use. A miss or a shortage of pages drops the plan and starts again, so there is no rollback code, and the
writer's pages cannot differ from the stored ones. Two alternatives were rejected on paper:

- Changing pages in place needs a byte-exact rollback, which means a copy of each page.
- Splitting in separate commits ahead of the user's can starve a large batch, as its leaves keep filling.

Merges are separate commits, in the background, since nothing waits for them. Pins are taken only after three failed
attempts, by one commit at a time, so the common path has none and commits cannot deadlock over frames.

Readers of inner nodes publish the frame in a slot of their own loop, and a writer waits for those slots. Optimistic
reads would also tolerate a preempted reader, but they are data races, which ThreadSanitizer could not check. Not built.

## What the profiles showed

| Finding | Change | Effect |
|---|---|---|
| The first touch of a huge page took 7.9 ms (median), under row locks | A background loop touches frames ahead | One thread: p99.9 from 640 to 91 µs, maximum from 10.5 to 0.3 ms, in runs that also had the next two changes and a smaller cache |
| The lock's cache miss preceded the descent's | Prefetch the lock, descend, then lock | Not measured alone |
| Bulk loads spent 28% in write set and lock lookups | Hash tags in slots; flat lock tables | Loading the accounts went from 2.0–4.4 s to 1.1–2.3 s (3.0 s at 119 runnable), with the first change |
| Descents were half of the time | `Prefetch` interleaves a transaction's descents and keeps their results | One thread, uniform: median transaction from 26–33 to 19–20 µs, three runs each |
| A batch of 10,000 inserts held its latches for 10–20 ms | Prefetch while planning and applying | 2.6 ms in 9 of 10 commits, 7.1 ms in the other |

Wrong guess: that searching a node eight ways with prefetches would beat a binary search. Median transactions with 2, 4
and 8 ways were 31–32, 25–35 and 26–33 µs, and 19–23, 18–24 and 19–20 µs with `Prefetch`: no difference that this
machine could resolve. Eight stays because it needs the fewest interleaved steps.

One thread now takes about 2 µs per row change, the generator included, and half of that is still the descents. Uniform
keys reached 4,450,000 row changes/s on 16 threads (16 runnable).

## Row locks

Zipf keys reached only 840,000/s in the same quiet minute, so the locks were the limit.

1. **Hand over after a long hold, compete after a short one.** The idea was that long holders are interactive. Tracing
   the hottest lock showed otherwise: 6% of holds were long, averaging 5 ms, and they were pipelined transactions that
   had been preempted or were waiting for another lock. Each hand-over then left the lock idle for 0.8 to 1.3 ms.
2. **Always compete,** and hand over only against starvation. New transactions yield to woken waiters on their loop.
   Runs at under 25 runnable: 1,270,000 and 830,000/s against 880,000 and 840,000/s.
3. **Waiters that block others go first.** A holder of one hot lock was joining the back of another's queue. With
   `--prefetch --statement-ns 1000`, alternating:

   | Sessions | Before, row changes/s | After |
   |---|---|---|
   | 1,024 | 1,111,000; 1,214,000; 487,000 | 1,241,000; 1,730,000; 392,000 |
   | 5,000 | 886,000; 1,205,000; 286,000 | 960,000; 1,292,000; 402,000 |

   The first two pairs ran at 18 to 26 runnable, and the third during a burst of other load.
4. **Wake after unlocking.** The hot lock was idle for 17 µs between holders, and the releaser made its wake-up system
   calls while holding the shard's spin lock. They now follow the release of all locks. The gain could not be measured.

With all of these, one run of `--prefetch` on Zipf keys reached 2,310,000 row changes/s (27 runnable). The hot locks
were saturated, so its p99 was 44 ms.

## On the whole cluster

These are `hexad bench` runs of 3 to 4 s in a closed loop, with 1,024 connections, on a local cluster. "With reads"
adds deletes and 10,000 point reads/s on each of five replicas. The machine was mostly, not wholly, quiet, and runs on
tmpfs are marked. They guided the work, and are not headline figures.

The symptom: with reads, capacity stayed near 700,000 row changes/s while a third of the cores were idle, and a
transaction spent 10 ms outside the log. There were three separate causes.

1. **Chains of lock waits.** A holder of one hot lock waited for another, and kept the first idle. A pipelined
   transaction now waits until its announced keys are free before it takes any (`engine/lock_reservation.h`). Two
   alternating pairs on tmpfs, in thousands of row changes/s:

   | | Before | After | p99 before | p99 after |
   |---|---|---|---|---|
   | Without reads | 697; 870 | 874; 1,120 | 60; 36 ms | 28; 19 ms |
   | With reads | 403; 535 | 603; 694 | 283; 145 ms | 54; 40 ms |

   The other load on the machine fell during these runs, which favours the later ones. One pair on the shared disk,
   which other work was also using, showed no gain. Taking *all* announced locks in advance was rejected on paper: a
   lock held out of statement order across a wait creates deadlocks that PostgreSQL does not have.
2. **First-touch page faults** were two thirds of a storage node's main loop while its redo memory grew. Another loop
   now touches it ahead. One pair on disk, with reads: 664,000 to 727,000/s, and the log's own p50 and p99 from 9.3 and
   26.9 ms to 5.3 and 15.1 ms.
3. **Run queues.** On tmpfs the ledger alone reached 1,140,000 to 1,235,000/s, and adding only 50,000 reads/s cut it to
   500,000, with uniform keys too. The guess was lock contention; `schedstat` showed that session threads instead
   waited for a core as long as they ran (6.1 against 5.0 cores), with 35% of the machine idle. A read costs about 80 µs
   of CPU on a replica here, presumably mostly the wake-up.

   | Tried, on tmpfs with reads | Thousands of row changes/s |
   |---|---|
   | Writer's threads pinned to 15 cores, all other processes on the rest (one run) | 613 to 1,041 |
   | Disjoint sets of cores for every server's session threads (six pairs) | 834, 575, 619, 632, 694, 725 to 825, 715, 729, 835, 809, 746 |
   | A higher scheduler weight for the writer | 550; 984, against 689; 796. Replica read p99 rose to 0.2 to 1 s |
   | `SCHED_BATCH` for replicas and etcd | 832; 814, against 689; 796 |

   Disjoint sets raised the replicas' read p99 from 11–16 to 26–42 ms, since their sets were the writer's. The real
   cause was found later, and pinning was removed ([session loops](session_loops.md)).

What remains on one disk: while the WALs grow to their steady size, zero-filling them doubles the bytes written (up to
785 MB/s, at 86% utilization), for about the first minute at this rate.

## Cutting the cost of a row change: mostly failures

The goal was 10 µs for writer, replicas and storage together. It was **missed**. Figures are from an otherwise idle 32-core
virtual machine, at 750,000/s on 512 connections with replica reads, in runs of 5 to 7 s.

| µs for each row change | Writer: sessions; log; replica streams | Five replicas: reads; redo | Storage: main loop; materializer |
|---|---|---|---|
| Three runs | 9.4; 1.35; 0.16 | 3.8; 2.1 | 2.6; 0.1 to 1.5 |

The session threads' profile is flat: about a third in the kernel and TLS, 17% in descents, and no other function above 2%.

| Tried | Result |
|---|---|
| One replica stream instead of three | 0.35 to 0.16 µs. Kept |
| Prefetch a fiber's stack when it resumes, wake each loop's waiters with one task, and prefetch locks for writing (only together) | 11.30 (11.11 to 11.94) to 11.05 (10.88 to 11.70) in six pairs at 600,000/s on 3,000 connections. Relative to the generator's CPU, 1.4 to 2.5% less in every pair. Kept |
| Link-time optimization and `-fno-plt` | 11.03 (11.03 to 11.18) to 10.88 (10.66 to 10.90). Not kept: every test would link slowly |
| mimalloc on huge pages, or never decommitting | No change beyond 1%. A decommit delay of 1 s removed 90% of the servers' page faults, which are the backlog's, and no measurable CPU |
| Compare all seven pivots' 16-byte prefixes without branches | Descents took 1.36 times the rest of the engine, against 1.16. The guess was mispredictions; the cost is cache lines, and this reads seven instead of three |
| Four ways; upper levels in one step, with prefetches in passes of their own | 1.12 and 1.09 against 1.16, within the noise. Not kept |

A rise from 10.2 to 11.0 µs since 0.1.0, seen on separate machines, did not appear here: 10.5 (9.8 to 10.8) against 10.6
(10.1 to 10.7), in six runs each. Its cause is unknown.

### The p99 was the load generator's

The clients' p99 was 31 to 55 ms while the log's was 10 to 27. The generator took 5.7 cores, most of them on six threads.
With nine threads the p99 was 11.3 to 12.3 ms, but on a quieter host, so the gain is not isolated. A second run on one
cluster was then no worse than the first: 16.1, 9.0 and 10.6 ms against 15.2, 10.2 and 19.3.

A p99 of 0.5 s or more appeared in first and second runs alike, and only during or after a period in which the host withheld six or
more cores. The capacity was then below the offered rate, and an open loop counts its queue until that has drained.

### Thousands of active segments

With 4,000 active segments, each record causes up to six statuses, under the log's mutex. A program that fed the tracker
600 nodes' replies for 3,000 chunks a batch measured 129, 271 and 310 ns for each, on a loaded machine. At 3.75 million a
second that is half of the mutex or all of it. A status read six separate allocations. With one contiguous record for each
segment, prefetched, it takes 95, 127 and 93 ns, and dividing a batch among the nodes has its own mutex. Sharding the
mutex was not needed for that rate, and twice the rate would need it.

On a local cluster with 4,000 segments of 8 MiB, before this change, the log took 3.1 µs for each row change and 90 bytes for each copy.
The six nodes took 24 µs, with 4,000 copies each. A node visits all its copies for each reply, so it should have far fewer.

### Messages

Under load the writer sends each node one packet for each batch and gets one back; TCP's own acknowledgements were under a
tenth. So the batch interval sets the rate: 6,000 packets/s for twelve nodes at 2 ms. On separate machines the round trip
rose to 5 to 10 ms under load, with as many batches in flight. With three in flight, the interval is now a third of a
lasting latency, up to 10 ms. In the simulator, with a round trip of 15 ms and 64 clients, that sends 2,230 messages/s
instead of 5,740, and a commit takes 18.6 ms instead of 16.5. Two clients, and commits under 6 ms, are unaffected.

A lone commit meets no timer and no further hop: with a round trip of 2 ms and a disk of 0.5 ms, it takes 2.52 ms in the
simulator. What remains against PostgreSQL is probably that it needs a quorum of every segment that it touches, and so
eight or more of twelve nodes.

## Open

- **One account in every transaction** took 10,000 to 19,000 updates/s, until [locks were deferred](row_locks.md).
- With more runnable threads than cores, a preempted holder stops a hot lock for milliseconds, and Zipf throughput falls
  to 200,000–400,000/s. Session threads need cores of their own.

## A bug that the tests found

A merge lists its two nodes, loads them, and then latches them. It checked that the left one was still in place, on the
wrong guess that a split always keeps the lower half in the old page. Here the half with the most old cells stays, so
the right node could move and the merge removed another child. One model test seed in about 1,500 reached it.
`SpaceTest.MergeIsAbandonedIfItsRightNodeSplitsMeanwhile` now does so directly.
