# Verifying a volume under load

## Problem

`hexad verify` compared the copies at one snapshot, and checked the trees at another. A snapshot expires after
`max_snapshot_age`, or sooner when redo fills the storage nodes' memory. At 20,000 row changes/s with a 16 MiB
`redo_memory`, five runs of five failed with "snapshot too old" after about 13 s. With the defaults, no busy volume that
takes more than 60 s to read could be verified.

## Options

Only the last was built. The others were rejected by reasoning, and were not measured.

| Option | Consequence |
|---|---|
| Exempt the snapshot from expiry | Storage nodes hold all redo since the snapshot, so a long check stops commits |
| Pause writes | The same, from the start |
| A new snapshot for every range | Holds the least redo, but never gives the one-LSN result, even where that is possible |
| Keep one snapshot until it expires, then resume at a new one | The full check when possible, and otherwise nearly all of it |

Comparing copies loses nothing, because pages are independent. The tree check resumes by tree id and key, since page ids
mean nothing across snapshots. Order, separators, levels and "reachable, but marked free" concern one path from the root,
so they carry over. Leaks are still found: allocation writes a page, so one that is allocated at the end and unwritten
since the first snapshot has covered the same keys throughout, and must have been reached. What is lost is a page with
two references that are visited at different snapshots, which looks like a page that was freed and reused, and a leaked
page that was written during the run.

## Result

With 7,000,000 accounts (about 72,000 pages), `max_snapshot_age` 1s, `redo_memory` and `cache_size` 8MiB, and a load of
20,000 row changes/s, four runs of four passed, in 10.8 to 15.2 s. All four renewed the snapshot of the tree check, and
three that of the comparison. The shared machine was overloaded, and the load fell below 2,000 row changes/s
in some seconds; how much of that was due to verification was not measured.

## Speed, progress and resumption

The promise check (seed 1190370235) failed because `hexad verify` exceeded 120 s three times, on a machine with a load
average of 100 to 230. Its other runs took 38 to 88 s for 2,850 to 6,960 pages. Their LSNs show that the tree check took
most of that. Its read-ahead loaded each leaf's *newest* version. Under load many leaves are newer than the snapshot and have no
before-image, so each was read again at the snapshot, one round trip at a time. The leak check then read each page that had been
allocated during the run in the same way.

| Change | Why this one |
|---|---|
| `PageReadQueue`: 256 reads in progress, outside the cache, across parents. A page that is too new is read again at once | A scan's read-ahead is limited to a 32nd of the cache, which was about 30 pages here, and evicts the working set |
| One segment for each node is compared at a time, instead of 8 in all | 8 segments reach 48 of 600 nodes |
| A node serves one digest request at a time, with four reads of 64 pages in progress, and then idles for as long | It needs no knowledge of the disk, and also bounds the main loop's share. Pacing by the writer would count the round trip as work. A disk whose throughput limit allows bursts can be used beyond half |
| The command polls a run on the writer, and stores the comparison's position in each segment | The tree check's state is a bit for each page, 670 MB at 40 TB, so it stays in the writer's memory and a failover restarts that phase. Resuming by key alone would lose the leak check |

All on one machine of 32 cores with a load average of 130 to 270, nine nodes and one disk, old and new alternately:

| Case | Old | New |
|---|---|---|
| 5,000 to 6,700 pages, `cache_size` 8MiB, while `hexad bench` writes | 28.1, 7.9, 6.0 s | 1.5, 1.1, 1.2 s |
| 358,000 pages (2.9 GB of compressible rows, 1.25 GB stored in all), idle, cold cache | 51.5, 73.6, 74.6 s | 21.8, 43.1, 44.8 s |

The changes were not measured separately. The second row is limited by the shared cores, so it says nothing about a disk's
limit; the half duty is checked only in the simulator. The tree check then still passed through one loop of the writer, at 2 MiB for
each round trip: by calculation 28 hours for 40 TB at 5 ms.

A starting node also read its page files' indexes one by one, and now reads 32 at once. With real processes and 260 small
files the difference was within the noise (0.35 to 0.84 s, against 0.36 to 0.64 s). In the simulator, with 62 files in one
copy and 10 ms for each disk operation, the start fell from 1.70 to 0.49 s.

## The nodes check the leaves

40 TB are 4.9 billion pages, so an hour leaves 0.7 µs for each page in any one thread. The writer spent 9 µs on each, and received all of them.

| Option | Verdict |
|---|---|
| Sum a hash of each leaf's bounds while the copies are compared, and match it with the parents' sum | No second read, but it needs one snapshot for the whole run, and names no page |
| Send each leaf's separators to its node | The same bytes as the chosen one, and the node would know the engine's rules |
| A new kind of batched read | It would share the node's page cache and the queues of the sessions' reads |
| **Outlines.** A node checks the slots and the order of keys, and returns the header, the cell count, the smallest value size, the first and last key, and the flagged cells | Chosen. The node knows only `protocol/keyed_cell.h`. The writer reads any leaf whose outline is missing or shows a fault, so one function still names every fault |

- A leaf in the writer's cache is checked there, as before, since queries use that copy.
- Leaves finish in key order, so resumption is unchanged. A batch has an eighth of the leaves checked at its snapshot, from 256 to 65,536. A fixed large batch
  would make no progress where snapshots expire within a second, and a small one would send each of 600 nodes a request for a page or two.
- Each new snapshot needs up to 75,000 bitmaps. They were read one at a time, which at 1 ms takes longer than a snapshot lives. Those of one parent are now read together.
- The query travels in `DigestPagesRequest`, and an older node replies nothing, so the writer reads those leaves.

On four cores of a busy machine, with 432 MB and one run each, the writer's CPU time fell from 0.93 to 0.12 s. In a profile of that version, the busiest thread
spent about 0.5 µs on each page: two hash lookups, six key comparisons and three bitmaps. It now has an array, three comparisons and two bitmaps. That step was not measured by itself.

On an idle machine, `scripts/bench verify` took 0.91 s for 143 MiB and 5.98 s for 1.4 GiB, in one run. That gives 25 min for a node's 400 GB. The writer's busiest thread took 0.030
and 0.150 s, or 0.7 µs for a page and 59 min for 40 TB. Most of that is in the tree check, which follows the comparison, so **the hour is missed**, by up to 25 min. Those batches had a few thousand
leaves, so they pay more for wake-ups than full ones, but bitmaps of 1.3 GB miss the cache. No function of the check has over a ninth of that thread's profile. What remains is to divide the trees'
key ranges among several loops, with shared bitmaps. That would also take the check off the loop that serves the replicas.

**Outlines on the read loops.** A profile of that thread with 300,000 pages had a sixth of its time in one cache miss, the lookup of each leaf in the writer's cache, and about a quarter in requesting and decoding outlines. The lookups are now prefetched,
batches are allocated once, and each batch's requests run on one of the read loops. The three were measured only together. On four busy cores, alternately, the thread took 164, 170, 213 and 192 ms before, and 87, 96, 95 and 107 after; the one read loop rose by a tenth.
On an idle machine the busiest thread then extrapolated to 47 min, and the nodes to 37, in one run. The nodes' code had not changed, so their 25 to 37 is the noise of this method.

Running the comparison beside the tree check would give the larger of the two, and so under an hour. It was not built, because the tree check could then find a damaged page first, and its node would repair it without a report.

A run without an id, which only tests and early commands request, used to outlive its caller. It now ends with the connection.

**Many segments that are nearly empty.** At 600 nodes, 13 GB in 4,000 segments were not verified after 240 s. The benchmark has 12 segments, and missed this: the leak check reads all 21 bitmaps of each segment, and it read those that no tree had reached one at a
time, which at 3 ms would be 250 s. It now reads 256 at once, and frees each afterwards. With 600 segments on loopback, the command took 3.2 and 2.4 s before, and 1.6 and 1.7 s after.
