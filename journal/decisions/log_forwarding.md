# The writer's work outside its sessions

**Problem.** [On separate machines](log_segment_on_separate_machines.md) the writer's eight cores limit the main job, at 11 µs for each row change, and 750,000/s needs under 7.
A quarter of that machine did not run sessions: the log's loops 9%, the network tunnel 13%, and the distributor 4%. The first two follow the bytes sent: 420 for each row change,
which are six log copies and a replica's, at 60 each. Half of a ledger's redo is random, so a better compressor could save a quarter at most.

A later profile at 226,000/s, on overcommitted hosts, added the data streams' acknowledgements and heartbeats: 0.30 cores, of which 0.14 also without load.
These threads waited for a core twice as long as they ran.

## Forwarding within a site

| Option | Copies, with a replica's; with a site down | Verdict |
|---|---|---|
| Every log copy from the writer | 7; 7 | Kept below 8 MiB/s, where a hop costs more than the bytes |
| Both streams of a site through one relay, which duplicates the frames | 4; 3 | Not built. A stalled relay takes the acknowledgements with it, and the way out is a new TLS connection while commits wait |
| **A log node subscribes to its peer, as a data node does, and acknowledges to the writer** | 4; 3 | Built. The writer's own stream stays open, so taking over is a resend from the node's SCL. No quorum rule changes |
| A chain across sites | 2; 2 | Not built: two more hops between sites in each commit, and one stall stops all |
| The first replica also subscribes to a log node | 3; 2 | [Built later](replica_prefetch.md). It would hold uncommitted batches, and need the commit LSN and the seal times from a second stream. About 0.4 µs for each row change (calculated) |

[The manual](../../docs/log_segment.md#forwarding) has the rules, of which those for a takeover [changed later](log_hedging.md). The reasons for the first ones:

- The lag is that of the subscription, not of the node's SCL. The SCL also counts what the writer sends, so it would end each takeover while the source is still stalled.
- A stop of 20 ms counts only while commits pause. Most short ones are the subscriber's own disk.
- A source that lags but advances is no reason to send directly. At first it was, and a full link then never began to forward: the sources lagged, so all
  nine nodes were fed directly. In the simulator the link carried 7.5 bytes for each committed one, and now 2.9 (`StartsWhileTheWritersLinkIsFull`).
- A forwarded batch can overtake the writer's last ones. The hole would end the chunk streams of a hundred data nodes, so the subscriber waits for the earlier batches.

### The first version had a long tail

It kept the spare idle, and the source was one of the two fed nodes. On separate machines it sent 232 bytes for each row change, and with the sessions' gains reached 794,000/s.
But at 300,000/s the first acknowledgement took 4, 8 and 16 ms at p50, p90 and p99, and the fourth 8, 25 and 49. One of the nine machines had lost 55% of its time to its host.
The quorum had become two whole sites of three, so one slow node left no slack. The changes:

| Cause | Change |
|---|---|
| A site needed both of its fed nodes | The spare subscribes too. That costs the writer no bytes, only its acknowledgements |
| A slow source delays its site | It is replaced. Its subscribers' lags include its own, so it is compared with the other sites' sources |
| The source also sent 48 MB/s to data nodes, in bursts | The spare is the first source |
| Eight unanswered frames were 16 ms of log, so the source's disk delayed its subscribers | 32 for log nodes |
| At 794,000/s a batch was sealed every 8 ms, a third of the latency, and held 380 kB. Each of seven stages stores a batch whole, which made the latency 25 ms | The interval grows only until a batch has 192 KiB of records |

On the next set of machines, with all of these together and one run each:

| p50; p99, ms. Each is the upper bound of its bucket | The first version | Afterwards |
|---|---|---|
| Seal to quorum at 300,000/s | 8; 49 | 6; 12. The idle writer's empty commits took as long while the floor ran at that rate |
| Append to seal at capacity (794,000 and 888,000/s) | 6; 25 | 2; 16 |
| Seal to quorum there | 25; 49 | 16; 33 |

The clients' p99 still missed its limit, and 750,000/s was not held: a client machine was then the bottleneck.

Replacing a slow *distributor* by the spare was rejected: a hundred data nodes would subscribe again, and the quorum no longer needs it.

**Cost.** With a site down, a stalled source pauses commits for 20 to 50 ms (`LogForwardingTest`).

## Deferred chunks

The sealer already knows which segments each log batch touches first, and that is all that the durable points need. The chunks are built at their first use.
A reconnection would then have built up to 1 GiB at once on a network loop, after a long stall in a site outage. So a batch that is still in use after 0.5 s is built anyway, and
the saving is lost while a stalled node holds VDL. Disconnected nodes get no chunks, so a site outage alone builds none.

## Packets

The 600 streams' heartbeats each had their own phase, so relays could not combine them: 3,000 packets a second each way. They now follow their relay group's phase.
So do the distributors' frames, whose acknowledgements then share packets.

## Time slices

The log's loops ask for the kernel's shortest time slice. That [did nothing](session_loops.md#tried-with-no-gain) on a machine with idle cores, and is meant for a full one.
Session loops ask for 4 ms, just above the default, so that every other thread preempts them when it wakes, the network's included. Toggled on the running writer
at 300,000/s, p99 fell from 170 to 47 ms, and the tunnel's time in run queues from 1.7 to 0.7 cores. But the host's steal also fell from 22% to 7% between the two, so the gain is not isolated.

## On one machine

An idle virtual machine with 32 cores, 12 data nodes on one disk, 500,000 row changes/s, three alternating clusters of each kind, with the first version of forwarding.

| The writer's µs for each row change | Without forwarding | With it |
|---|---|---|
| The log's loops, which include loopback's delivery | 1.43, 1.43, 1.52 | 1.01, 1.15, 1.16 |
| The distributor; it took 0.65 on separate machines before its chunks were deferred | 0.00 | 0.00 |
| p50, ms | 4.2, 4.1, 4.8 | 7.8, 4.1, 4.2 |
| p99, ms | 9.6, 10.2, 13.2 | 32, 9.9, 9.4 |

Nine log nodes that sync one disk would only add to its queue, so a local cluster does not forward.

The same clusters ran small loads on both commit paths. 9943ee9 was not measured beside them; `bench/compare_paths.py` does that.

| Three runs | Without log nodes | With them |
|---|---|---|
| A lone commit's p50, ms | 1.89, 1.63, 1.84 | 1.43, 1.34, 1.60 |
| Loading 4 million accounts on eight connections, million rows/s | 1.67, 1.64, 1.61 | 1.74, 1.86, 1.69 |
| One `COPY` of a million rows of 90 bytes, s | 1.08, 1.11, 1.67 | 1.25, 1.29, 1.33 |
| One `UPDATE` of half of them, s | 0.73, 0.71, 0.78 | 0.85, 0.70, 0.76 |
| Replica reads at 250,000 row changes/s: p50; p99, ms | 0.43, 0.44, 0.45; 1.9, 2.1, 2.3 | 0.47, 0.47, 0.48; 3.5, 2.9, 3.5 |

So the single `COPY` is 16% slower with log nodes, and the reads' p99 1.4 ms higher. The probable cause of the first is that the one disk takes twelve copies instead of six. Neither was profiled.

Beside 9943ee9 there is only a comparison on four cores of a busy machine: `bench/compare_paths.py --scale 0.1`, six data nodes on tmpfs, median (range) of three alternating runs.
It is too noisy to resolve 10%. It suggests no loss without log nodes, and one for `COPY` and reads with them, whose nine processes shared those cores.

| | 9943ee9 | Without log nodes | With them |
|---|---|---|---|
| A lone commit's p50, ms | 0.77 (0.61 to 0.86) | 0.76 (0.65 to 0.91) | 0.74 (0.71 to 0.75) |
| `COPY`, s | 0.31 (0.28 to 0.34) | 0.27 (0.27 to 0.52) | 0.40 (0.35 to 0.42) |
| The large `UPDATE`, s | 0.17 (0.16 to 0.24) | 0.16 (0.15 to 0.17) | 0.14 (0.14 to 0.18) |
| Replica reads' p50, ms | 0.84 (0.65 to 0.86) | 0.82 (0.57 to 1.14) | 1.21 (1.19 to 1.68) |

## What remains

At 888,000/s on separate machines, in µs for each row change: the log's loops 0.66, the data streams 0.25, the replica's stream 0.11, and the tunnel with its kernel workers 1.8, clients' traffic included.
So the aim of 1.5 µs for all of it is met by the writer's own threads (1.1), and **missed** with the tunnel (2.9). No function of those threads has over 1.6% of the machine, and the largest is LZ4.
The tunnel took as much at 300,000/s as at 888,000, with 11,000 to 12,000 packets a second sent in both. So its cost now follows the packets, and the next gain is fewer of them, not fewer bytes.
