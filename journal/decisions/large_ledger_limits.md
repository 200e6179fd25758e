# The large ledger at 600 nodes

**Question.** At 600 nodes, with over 100 times more pages than the writer's cache, where do a read's and a transaction's time go, and what happens when faults add up?
One machine cannot say: its nodes, writer and load share the cores, and its network is free.

**Method.** The machines of [the manual](../../docs/scale.md#machines-and-method), with one load machine, 70 million accounts, 35 million indexed entries, and a backup to MinIO on four further machines.
The kit's `sample` and `breakdown` give the machines' time, and the writer's counters the waits. A percentile is the upper bound of its bucket.

**The limit** is the floor on the same machines. For one transaction it is four round trips of 2 ms and a sync: client, relay, node and log, or 9 ms.

## Before (83463237, 80 MiB of cache, one run of 10 s)

| | Hexad | The floor |
|---|---|---|
| Row changes/s on 2,048 connections; on 4,096 | 202,000; 222,000 | 328,000; 443,000 |
| A transaction on 2,048: typical; slowest 1% | 105 ms; 204 | 60 ms; 118 |

| Phase of a transaction, in ms | Mean | Half; 90%; 99% |
|---|---|---|
| A read waits for its batch | 6 | |
| Its message, through a relay to a node and back | 19 | 25; 49; 98 |
| **The wait for the slowest of 16 reads** | 69 | |
| The commit waits for its batch | 1.4 | 1.5; 4; 8 |
| From the seal to the quorum | 7.7 | 12; 25; 33 |
| From the quorum to the session | 1.5 | 0.5; 6; 16 |

| Machines: median (highest) | User | Kernel | Stolen | Idle | Sent, MB/s |
|---|---|---|---|---|---|
| The writer | 38% | 23% | 18% | 22% | 92 |
| 60 data machines | 12% (22%) | 21% (35%) | 5% (60%) | 57% | 1.6 (10) |
| 9 log machines | 4% (7%) | 10% (13%) | 4% (23%) | 84% | 38 (42) |
| The load and its proxy | 12% | 15% | 2% | 71% | 24 |

- **The last reads were last because of a slower machine.** Only the writer's site served reads, so its machines were half busy, and a few of them had 35 to 60% of their time stolen. Nearly every transaction read from one of those.
- The writer's cores: sessions 2.15, replies to reads 0.51, batching them 0.37, the log 0.33, data streams 0.20, and the tunnel 1.35. Each of those threads waited for a core at least as long as it ran.
- For each row change the writer sent 263 bytes of log and 88 of replica streams. Within two minutes of load the log had grown to 370 to 450 bytes, as leaves began to split.

### A collapse that lasted

At 130,000 row changes/s, a site was cut off, a node killed 45 s later, and the writer 50 s after that. Nothing was lost. The node's loss refused commits for 2.1 s. From 15 s later the capacity was 100,000/s.
Under the successor, which had four cores, it sank to **22,000/s, and stayed there** after the site's return and in a new run.

The faults were not the cause. Ten million new entries had grown the inner nodes to half of the cache, where the clock stopped sparing them. A transaction then needed 2.5 rounds of reads and waited 550 ms for admission,
and a message carried three reads. A restart with 130 MiB gave 239,000/s on the same data, with 46 MB of inner nodes.

## After the first changes

**Question.** With relays on each host, all sites serving reads, and small frames, what limits the rate, and does it hold through the faults as the inner nodes grow?
