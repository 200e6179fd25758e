# The cost of a cold row change

## Problem

At 600 nodes on separate machines the large ledger did 221,000 row changes/s, against a floor of 478,000. The writer's counters of that run, for each transaction of ten row changes:

| | Measured | Limit |
|---|---|---|
| Reads | 15.3 cells, and 0.61 whole leaves that two keys in flight shared | 15.3 cells |
| Their replies | 7,100 bytes, of which the leaves were 5,000 | 2,300, as at a tenth of the rate |
| Messages to nodes | 1.09, with a mean of 20 ms, after 5 ms of waiting for the batch | Two hops of 2 ms |
| The wait for the slowest | 65 ms, of a transaction's 99 | |
| The writer's machine | 300 µs: sessions 147, reads 47, the log and other streams 29, and the tunnel and kernel the rest | 170 µs for 500,000 row changes/s on eight cores |

So 250,000 needs 13% less time or latency, and 500,000 half of the CPU time. No function had over 4% of the profile.

## Relays on different hosts

A group's read relay was the first node that it read from, and its append relay the first by name. Neighbouring names share a machine. One storage machine of two cores sent 44 MB/s, or three relays' worth, and its tunnel waited
2.5 cores; the median sent 1.2. `AssignRelays` now gives each relay the host that has fewest. Its own gain was not measured.

That exposed a stall in `ReadsSurviveTheStallOfEachRelay`, whose paused node had always been the relay. Beyond the budget a hedge waited 16 times the 98th percentile, which one stalled node's late replies raise to 200 ms:
3.2 s, unless the relay's timeout ended the wait. The limit is now 300 ms, or 32 times the median, which only a general slowdown raises.

## Two keys in a partial frame

| Option | Verdict |
|---|---|
| Compress whole leaves | Not built. Random keys compress little, and the writer would still copy 8 KiB several times |
| Several compact cells for one page, expanded in turn | Not built. Before-images of one key cannot be applied to the frame of another |
| Any number of keys | Not built. The cell count tells whether the stored page has one known key, but not which of several |
| **Two keys; a third reads the leaf** | Chosen. It is an upgrade with a smaller read, so it keeps that path's pin and waiters |

A leaf that is in the history of misses is still read whole, so the cache admits warm leaves as before.

## Processor cache misses

- Committed frames were compacted oldest first, when they had left the processor's cache. Beyond their share they are now compacted at the commit, and the loop's next transaction reuses the frames.
- Arriving cells enter their frames in a batch, with prefetches: 2.5% of the profile became 0.9%.
- A thread reuses the `PageLoad` that it freed last: allocation fell from 2.8% to 2.0%. A key is no longer copied byte by byte, which was 1.1%.

## Measurements

Six data nodes and nine log nodes on four cores of a busy machine, with 5,000,000 accounts, 2,000,000 entries, 16 MiB of cache and 512 connections. Three alternating runs of 5 s, for each transaction. Separate runs of the last two builds were verified.

| | 09a20cf6 with the new relays | With two keys, and compaction at the commit | With the last two items |
|---|---|---|---|
| Whole leaves | 0.57 to 0.76 | 0.17 to 0.27 | 0.17 to 0.25 |
| Bytes of replies | 6,400 to 8,500 | 3,300 to 4,300 | 3,200 to 4,200 |
| The writer's µs | 163 to 258 | 193 to 213 | 166 to 217 |

The bytes halve. The machine's noise hides any change in CPU time, so the gain of compacting at the commit is **unmeasured**.

**At 600 nodes on separate machines,** with 2,048 connections and a backup. The two rows are from different machines and sizes, and include other changes to the writer. Figures are for each row change.

| Build | Accounts; entries; cache | Row changes/s; p99 | The floor | The writer's µs | Whole leaves | Bytes of replies |
|---|---|---|---|---|---|---|
| 09a20cf6 | 100,000,000; 50,000,000; 128 MiB | 210,000; 197 ms | 332,000 | 20.7 | 0.033 | 429 |
| 94d9fb79, without the last two items; three runs of 6 s | 70,000,000; 35,000,000; 80 MiB | 225,000 (220,000 to 260,000); 180 ms | 419,000 | 16.8 | 0.009 | 238 |

So the cost fell, but the rate barely rose: 2,048 connections at a median of 92 ms allow no more. The target of 250,000 is **missed**.

## What stands in the way

- **Latency, on machines that are not saturated.** At only 100,000 row changes/s, with the writer 35% idle, a message still took 13 ms, of which the node had 1.5, and a transaction waited 36 ms for its slowest.
  The rest is four passes through the tunnel, and waiting for a core: a batch reaches all ten nodes of a two-core machine at once.
- **Messages.** There were 25,000 a second at either rate, which took the read loops 0.8 cores at 100,000 row changes/s and 1.0 at 221,000. Reading from all three sites would relieve the own site's machines, but triple them.
- **The writer's cores,** for 500,000: sessions alone would take seven of the eight.

Not built: a departure time for each relay group. It would smooth the bursts, but a transaction would wait for the last group, about 4 ms more, which is what it would save (calculated).
A copy that lags the readable LSN refuses a read, which may explain why 3% more reads were repeated than the budget of hedges allows. `hexad_read_refusals_total` now counts those.
