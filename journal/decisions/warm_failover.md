# Caches that survive a failover, a pause and a large commit

## The problem

Under load every server is a few milliseconds behind the cut, and a new writer's backlog started empty. So one failover
emptied every cache. So did any transaction larger than the backlog, since the writer evicted its first batches before the
last was durable, and so did 3 s of silence. `test_servers_keep_their_caches` shows the first two with real processes: a scan
of a table that had not changed loaded all of its 804 pages again.

## Where the successor gets what it has missed

| Option | Verdict |
|---|---|
| Start the tail analysis at the successor's position, not at VDL | The cut would then depend on chunks that nodes may have discarded. A cache must never block a recovery |
| Ask the other replicas | One may be ahead of the successor, but none has the tail above VDL |
| Keep the chunks that recovery reads anyway, and fetch those up to VDL afterwards, for at most 1.5 s | Chosen. It adds one round trip, and a failure costs only the caches |

The fetch precedes the publication of the cut, because until then every node is in the claim's epoch, which `ReadTail`
requires. The redo is applied after it, because another recovery could still void the tail. It goes through the replica's
own code, whose check that the records lead exactly from one LSN to the next is all that guards the cache.

## Crossing a cut

A replica could look the cut up in etcd, but that may have been pruned. So the stream carries it, and a replica crosses only
from exactly that LSN. The same check refuses a position that a cut has voided, beyond the fault model.

## Large transactions

| Rule | Verdict |
|---|---|
| Keep what an attached replica has not received | Unbounded for a slow replica. A successor has no attached replica when it needs the transaction most |
| Do not count the largest transaction | The next large one evicts it, perhaps before it has been sent |
| Allow twice the largest, for up to 60 s | Chosen. A replica may lag by two such transactions |

A writer with no replica at first kept a backlog too, and exceeded the memory limit of `test_data_ten_times_larger_than_cache`
by 40 KB. If its backlog does not continue an earlier one, it now keeps none until a replica attaches.

## Checks

The simulator compared only the writer's loads with its shadow log, so a stale page that a successor or a replica had kept
would have shown only if a client read it in time. It now compares every cached frame at each attachment, cut and promotion.
The mutation `skip_missed_redo` fails 14 of the first 40 seeds.

A frame that failed the replica's check had already added parts to the backlog. That was harmless while every failure emptied
the backlog, and would now have been forwarded. The parts are added after the check.

## Warming the successor

A replica caches only what its own clients read, so an idle one still became a cold writer.

| Who warms its cache | Verdict |
|---|---|
| Every replica | Five times the reads, and each then applies the redo to pages that it never serves |
| The one that the writer names in its lease | Chosen. The others must then let it go first, which costs 0.3 s if it fails with the writer. So it is in another site |

Two changes must be 0.1 s apart, or every leaf of a growing table would be read just as it stops changing. The first filter
let each change replace its table entry. Two pages with the same hash then evicted each other indefinitely: 10 of 100 pages
stayed cold in the unit test. An entry now stays until its page is loaded, or for 5 s.

With 1,000,000 uniform accounts at 20,000 row changes/s, and SIGKILL after 14 s, on one machine at a load average of 240:

| Alternating runs | Before | After | Before | After |
|---|---|---|---|---|
| Pages that the new writer loaded in 4 s | 12,138 | 459 | 11,470 | 314 |
| Longest pause, ms | 692 | 1,357 | 680 | 605 |

The pauses show only that machine's load. Nothing here has been measured on separate machines.

## Costs that grew with the volume

- **Dropping a cache** ran on the lease's loop. It now runs on the follower's, and yields. Prefetching the table's buckets
  cut the CPU time for each of 900,000 frames from 404, 342 and 312 ns to 86, 54 and 38, in alternating runs. That is 2 to 5 s
  for 500 GB, by extrapolation. A generation number would make it constant, but cursors hold frames directly, and a frame's
  cache line has no spare byte for the check.
- **The first allocation** read every bitmap of the full segments in turn. The allocator now requests the last bitmap of each
  recent segment at once, and the others only of the segment that it uses. With 200 full segments that took the first
  unused pages from 4,098 rounds of reads to 2.
- **A crash loop** used two epochs for each failover, and failovers no longer wait for a lease. A debt that decays with uptime
  would have slowed failovers for days after the loop had ended, so one term of ten minutes resets the count.
