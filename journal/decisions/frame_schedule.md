# What limits 600 nodes on one machine

**Problem.** With the log segment, 600 nodes held 250,000 row changes/s with a p99 of 10 to 20 ms, and reached 36% to 53% of the capacity of 12.
The machine seemed not to be full, and [the limit was unknown](log_segment_writer.md#measurements).

**Method.** The clusters of `scripts/bench nodes`, on an otherwise idle virtual machine with 32 hardware threads of AMD Zen 3. For 2.5 s of each load,
`/proc/PID/task/*/schedstat` gave every thread's running and runnable time, and `perf record -a` the functions.

## The profile

| Cores | 250,000/s | At capacity (341,000 to 593,000/s) | 12 nodes without log nodes, at 971,000/s |
|---|---|---|---|
| Data nodes: main loops and I/O workers | 9.8 | 10 to 12 | 3.8 |
| Data nodes: materialization | 0.7 | 1 to 4.5 | 1.9 |
| Data nodes: TLS handshakes | 0.7 | 0.8 | |
| etcd | 2.1 | 2.0 | 1.1 |
| The writer's sessions | 2.5 | 2.5 to 3.4 | 6.8 |
| The writer's log thread: running + runnable | 0.6 + 0.1 | **0.5 + 0.5 to 0.7 + 0.3** | |
| Load generator and proxy | 3.0 | 2.6 to 3.7 | 7.2; the generator is the limit |

1. **One thread sealed the log and sent all of its six to nine copies.** At capacity it never slept. It looked half idle because the nodes' wake-ups preempted it.
   It also saturated with 12 nodes, at 856,000/s.
2. **A frame costs a node about 0.7 ms,** with 20 chunks or with 40: 600 processes share the caches, and 42% of the time is in the kernel. There were 12,000 frames a second.
3. **All 600 nodes woke at each mark.** That is over 300 ms of CPU at once, or 10 ms of every core, and commits waited in the same run queues.

## Roofline

At 12 nodes a row change takes 24 µs of CPU in all processes, of which 15 µs in the generator, the proxy and the sessions. So 70% of 970,000/s needs 16 cores
whatever the number of nodes, and leaves 16 for what follows that number. That was 13 cores, at a rate where the busy machine makes all work about a third slower.

## The changes

| Change | Removes |
|---|---|
| The log's streams run on one thread for each site | Cause 1 |
| `FrameSchedule`: a data stream sends once in 300 µs times the node count, at most 200 ms, at a phase that its relay group gives. 128 KiB go at once | Causes 2 and 3: 3,300 frames a second, evenly spaced |
| A node that is far from its limits measures its backlog after each MiB of redo, or 1/64 of its memory, and otherwise twice a second | Most of ten passes a second over all copies |
| Searches in a chunk chain start at its tail | Part of 3% to 4% of the nodes' CPU |
| A node that a controller tells of its lagging copies compares with a peer once a minute, instead of every 10 s | Five sixths of the gossip's handshakes |
| A channel's output buffer starts with 256 unused bytes | Meant for the slow `rep movsb` below. Its own gain is unmeasured |

The rarer measurements and comparisons apply only with the log segment. On the other path they changed the outcome of four simulator tests.

**The schedule's cost.** At 600 nodes VDL follows a commit by up to 230 ms instead of 50. The tail index, the log nodes and a successor hold that much more
redo: about 11 MB at 750,000/s. No commit, read or replica waits for it.

## Results

The host took up to 6 cores away during many loads, and once 13, so only those with under one stolen core are listed. Each figure is one load of 4 or 5 s.
The other loads had a p99 of 8 to 407 ms and capacities of 280,000 to 508,000/s. Both fixed-rate loads with distribution by log nodes lost 5 and 13 cores, and reached only
125,000 and 80,000/s, so that rate is unconfirmed for it on one machine.

| Version | Data nodes' cores at 250,000/s | p99 there, ms | Capacity, thousands |
|---|---|---|---|
| Before | 10.3 | 8.8, 21, 68 (nice 19) | 424, 341, 442 (nice 19), 593 |
| Rarer gossip and the chain search, without the schedule | | | 395 |
| With the schedule | 6.9 (1.5 cores stolen) | 8.2 | 476 (marks every 100 ms), 520 (with the tunable below) |
| Also a thread for each site, rarer measurements, the padding, and spares that are fed only for a lagging voter | | 6.8 | 620; 647 with `SCHED_BATCH`; 397; 622 with the default time slice |
| The same, with distribution by log nodes | | | 404; 407 with `SCHED_BATCH` |

In the last two series, 12 nodes reached 866,000 and 876,000/s, with two cores stolen. The changes of the fourth row were not measured one by one. The load of 397,000/s
fell into the time when every node's 32 MiB of redo memory had filled, and materialization with its I/O took 8 cores. That is the next limit: each job of under 1 MB
creates a file and saves a manifest. The scheduling policies made no difference that these loads could show. Distribution by log nodes takes 2.1 more cores, and saves only
the writer's link, which one machine does not have.

The final comparison, with the writer distributing, had p99s of 7.9, 24 and 8.5 ms, and capacities of 366,000, 672,000 and 555,000/s against 863,000: 64%, and so a miss.
The nodes took 63, 22 and 26 µs for each row change in those three loads. The first was not profiled, but fits all nodes starting to materialize together.

## A second pass

The same method, with `perf record -a` alone, on a host that took away no core. The build had [cheaper reads of etcd](idle_costs.md#etcd) and the first change below. Each column is one cluster.

| Cores at capacity | 12 nodes | 600 nodes | 600 nodes, and log nodes distribute |
|---|---|---|---|
| Row changes/s, thousands; a load of 6 s each | 1,081 | 742, 771, 793 | 719, 681 |
| Servers, proxy and load generator | 17.4 | 15 | 13 |
| Data nodes: main loops | 3.3 | 7.6; 5.2 at 250,000/s | 7.3 |
| Data nodes: materialization and I/O | 3.2 | 3.1 | 3.0 |
| Log nodes | | 1.0 | 3.6 |
| etcd, controllers and handshakes | 0.8 | 2.0 | 2.2 |
| Idle | 7.3; the generator is the limit | 3.1 | 2.9 |

That is 71% of the capacity of 12, and 65% with distribution by log nodes. No load had the burst of materialization, whose cost for each record was 1.4 times that of 12 nodes.

**The least cost.** Twelve nodes take 0.64 µs for each record, materialization included, and 600 take 0.49 µs for each further record in their main loops and 0.43 in materialization.
What remains is 4 cores that follow no rate: 6.8 ms a second on each node, for 5.5 frames, 6 polls and about 10 timers. A bare wake-up costs 50 to 75 µs, so these 27 wake-ups, with the WAL's completions, need 1 core.
The rest is cache and TLB misses, in a flat profile: no function of Hexad but `AddRecords` has over 2%.

| Change | Its own gain, on a busy machine with 60 nodes that get the frames of 600 |
|---|---|
| A chunk chain keeps its SCL, its tail and the index of its base beside its other fields | Searches and reads of links fell from 11% of the nodes' CPU to between 3% and 5% |
| mimalloc keeps a node's free memory for 5 s instead of 25 ms | 79 page faults a second instead of 488. With `madvise`, 2% of the profile instead of 15%. A node has 4 to 6 MiB more |
| The pause between the scrubber's passes over the files differs between nodes | Unmeasured. The passes coincided, and took 11% of the nodes' CPU while they lasted |
| `DistributionBatchBuilder` prefetches its chunks, and compresses small ones on the stack | `distribution_batch_benchmark`, for 50 ms at 750,000/s: 8.8 ms instead of 13.6 with cold caches, and 7.9 instead of 8.3 with warm ones; medians of three |
| Prefetching the space of a chunk's records in `RedoIndex` | None: `AddRecords` stayed at 4% to 6%. Not kept |

**What stands in the way.** Fewer wake-ups need longer frame intervals, which the heartbeat of 200 ms bounds, or rarer polls by standby controllers, whose `LagTracker` needs a reply every second:
half a core (calculated). Distribution by log nodes builds every chunk six times, over half of it in LZ4. One distributor for each site would halve that, but double its link's load and what
its failure moves to the writer. So a large local cluster still lets the writer distribute.

## Rejected

- **Longer marks** merge more records into each chunk, but keep the burst, and spreading it afterwards doubles the lag.
- **A lower priority for the data nodes** (nice 19) doubled their runnable time. Capacity was 442,000/s, within the range above.
- **`GLIBC_TUNABLES=glibc.cpu.x86_rep_movsb_threshold`.** On Zen 3, `memmove` took 42% of the log thread, and 19% without `rep movsb`. That saves 0.2 cores on one
  kind of processor, and must be set before the process starts.
- **Rarer reads of etcd and rarer polls** would save about two cores, but the revocation limit of 5 s and a standby controller's takeover depend on them.
