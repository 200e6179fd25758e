# Where the main job's time goes

**Question.** At 600 nodes on separate machines, which machines compute, send, sync or wait, for the cached and for the large ledger, and how far is each from its limit?
One machine cannot say, because its nodes, writer and load share the cores, and its network is free.

**Method.** The layout of [the earlier runs](log_segment_on_separate_machines.md), at full size: 80 virtual machines, 600 data nodes, 13 million accounts, and 4,096 connections through two proxies.
The kit's `sample` reads each machine's kernel counters and metrics every second, and `breakdown` ranks them. A phase's time is the upper bound of its histogram bucket, so it is up to a third too high.
Each figure is one run of 8 to 12 s. The machines' hosts were overcommitted: *stolen* is the time for which a core was ready and its host ran something else. It varied from 1 to 57% within a minute.

**The limit** is the floor, which does the whole job with opaque bytes on the same machines. For one commit it is two round trips of 2 ms and a sync of 1 ms: 5 ms.

## Before (6249e1e)

| | Hexad | Floor |
|---|---|---|
| Closed loop, row changes/s | 183,000, 226,000 and 336,000 | 409,000 and 775,000 |
| The writer's cores in the second run: user; kernel; stolen; idle | 50%; 21%; 20%; 9% | |
| Its threads, in cores running; waiting for a core | Sessions 3.2; 2.0. Log 0.52; 0.97. Data streams 0.30; 0.69. Distributor 0.25; 0.34. Tunnel 1.2; 3.6 | |
| The median data machine; log machine | 74% idle, disk 14% busy; 51% idle, 29% stolen | |

The writer was busy and everything else waited for it, so the work went into giving it less to do. The profile also showed that 4,096 disconnections stalled all threads with the TLB flushes of their
stacks. With 13 million accounts and 64 MiB of cache, the rate collapsed to 12,800/s with a p99 of 23 s, while the floor did 38,000: one site's machines had up to 57% stolen, and reads stayed on them.

## With shared plans, batched descents, huge pages and log forwarding (3b6c6f8)

| | Closed loop | 300,000 row changes/s offered |
|---|---|---|
| Hexad | 794,000/s. Three earlier runs, with 42%, 35% and 8% of the writer stolen: 354,000, 432,000 and 707,000 | Held |
| The limit | 813,000 and 985,000, with 19% and 12% stolen | Held, with a p50 of 6.9 ms and a p99 of 12.8 |
| A transaction: typical; slowest 1% | 52 ms; 103 | 13.8 ms; 47. An earlier run, with 22% stolen: 18.7; 170 |

| Phase, in ms: half; 90%; 99% | Closed loop | 300,000/s |
|---|---|---|
| Waiting for its batch | 6; 12; 25 | 1.5; 3; 8 |
| From the seal to the first log copy | 12; 16; 25 | 4; 8; 16 |
| To the fourth, which commits | 25; 33; 49 | 8; 25; 49 |
| To the last of six: the tail, for which no commit waits | 66; 98; 197 | 66; 131; 197 |
| A log node's own write and sync, on the median node | 2; 6; 12 | 1; 3; 6 |
| The same, on the slowest node | 8; 25; 33 | 12; 25; 131 |
| From the quorum to the session | 2; 6; 12 | 0.1; 0.8; 3 |
| Until every data segment has a quorum, in the background | 393; 393; 393 | 262; 393; 393 |

| Machines in the closed loop: median (90th percentile) | Computing, user | Kernel, mostly sending | Stolen | Idle | Disk busy | Sent, MB/s |
|---|---|---|---|---|---|---|
| The writer | 60% | 23% | 1% | 17% | | 261 |
| 9 log machines | 14% (17%) | 17% (21%) | 10% (32%) | 65% | 14% (37%) | 53 (116) |
| 60 data machines | 6% (10%) | 13% (22%) | 4% (22%) | 74% | 11% (21%) | 0.5 (5.6) |
| 5 replicas | 8% (26%) | 17% (23%) | 10% (25%) | 63% | | 0.8 (155) |
| 3 with etcd | 12% (16%) | 16% | 6% (19%) | 66% | 13% | 1 |
| 2 with the load and a proxy | 16% (19%) | 18% (20%) | 0% (2%) | 59% | | 47 |

- **Why the last were last: a slower machine.** The slowest log node was the one with the most stolen time, 56% at 300,000/s. Its sync took 12 ms where the others' took 1. With forwarding, such a node also delays its site's second copy.
- **The writer is no longer the limit on quiet machines.** It took 6.4 µs for each row change, against 11, and was 17% idle. The closed loop is then bound by latency: 4,096 transactions of ten rows in 52 ms.
- The last two runs gave the session threads a time slice of 4 ms, so that the log's and the network's threads preempt them. The stolen time fell too, so that change's own gain is unknown.
- Loading 12 million indexed entries with a cache of 32 MiB ran at 14,000 rows/s, and failed twice, so the large ledger was not measured. The session loops spent 54% of their time locating the same leaves again.

## With all nine log nodes fed, and a backup (c4d0b97, f5df6d2)

**Question.** Does the latency approach the floor's? What does a backup cost, what limits the large ledger, and how long does the repair of 40 copies take in a site outage?

| | Closed loop | 750,000/s offered | 300,000/s offered | The large ledger |
|---|---|---|---|---|
| Hexad, row changes/s | 846,000, 621,000, 888,000 | 679,000, 632,000 | Held, with a p99 of 583 ms | 188,000; 221,000 on 2,048 connections |
| The floor | 848,000, 1,295,000 | Held, 71 and 72 ms | Held, 74 ms | 478,000 |
| From the seal to the quorum: half; 99% | 16; 33 ms | 8; 25 | 6; 12 | 6; 12. A read message: 16; 98 |
| The writer: user; kernel; stolen; idle | 55%; 27%; 2%; 17% | 44%; 24%; 2%; 30% | 27%; 23%; 5%; 44% | 51%; 28%; 0%; 21% |
| The slower client machine: stolen; idle | 7%; 28% | 21%; 24% | 40%; 26% | Not used |

- **The last was a client machine.** Its proxy and generator needed up to 4.5 cores for half of the load, and its host withheld up to three. From the other machine alone, 300,000/s had a p99 of 50 ms, and the floor 83.
- The large ledger took 23 µs of the writer for each row change: 3 cores in sessions, 1 in reads and 1.8 in the tunnel. Its load ran at 889,000 entries/s, after [the fix](../bugs/bulk_commits_evict_each_other.md).
- The store held 6.9 GB after a replica stream of 3.85 GB.
- After the kill of a node in an outage, the first of 40 transfers ended after 1.5 s, and each took 56 to 192 ms.

## Five minutes, and a site down (f37f934)

**Question.** Does 750,000/s hold for five minutes within the latency limit, also with a site down and stalling nodes? [The manual](../earlier_figures_separate_machines.md#600-nodes-with-log-nodes-at-f37f934) has the figures.

- No. In periods of 15 s the rate followed the writer's stolen time: 540,000 to 630,000/s with 1.3 to 2 cores stolen, and 790,000 to 880,000 with 0.3 or less. At least 1.2 cores were idle throughout. A run of 8 s just before held the rate, with a p99 of 152 ms against the floor's 258.
- The first outage, at 600,000/s, **stopped commits for 240 s**, and lost none. [A paced copy held VDL](../bugs/paced_copy_holds_durable_point.md), and then [successors deposed each other](../bugs/large_log_tail_deposes_successors.md).
- With the first of those fixed, the rate held for 65 s of the outage, and VDL trailed only by the current stall. Then [three brief refusals](../bugs/replacement_in_outage_refuses_writes.md) each made thousands of connections log in again.
  The rate stayed near 520,000/s between them, although the writer had three idle cores and none stolen. The generator's [login threads](client_side.md) probably starved its load threads.

In the simulator, seed 56009699 of commit 9b6b857 stayed closed with four of nine log copies lost, in three sites. It had [exceeded the fault model](../bugs/fault_budget_misses_destroyed_directory.md).

## The writer's link (09a20cf6, then 371cd54a)

**Question.** Why does the writer have idle cores at capacity? With fewer bytes on its link, does 750,000/s hold within the latency limit, also with a site down?

Two guesses were wrong. Each was switched on and off every few seconds within one closed loop, so that the stolen time was alike.

| Guess | Row changes/s |
|---|---|
| Threads wait for busy cores while others idle | 663,000 unchanged; 537,000 to 676,000 with six ways of pinning and scheduling them |
| BBR's window limits the log's connections | 815,000 with BBR; 840,000 with CUBIC, and with Reno |

`ss` then showed a round trip of 15 to 23 ms on *every* connection from the writer, against a minimum of 1.2. Its outgoing link was one full queue, which each transaction crosses twice.
For each row change it sent 225 bytes to the log nodes, 66 to a replica and 31 to the proxies. The last two were then cut to about 3 and 2, by [a prefetch from a log node](replica_prefetch.md) and
[reply codes](client_side.md), and [a profile-guided build](profile_guided_build.md) took 15% off the session threads. Their gains in capacity were not separated.

| | Before: closed loop | After: closed loop | After: 750,000/s offered |
|---|---|---|---|
| Hexad, row changes/s | 595,000 to 823,000 | 864,000 and 961,000 | Held, with a p99 of 45 ms |
| The floor, on the same machines | 1,061,000 and 1,091,000 | 1,703,000 and 2,100,000 | Held, 88 ms |
| The writer: user; kernel; stolen; idle | 50%; 23%; 4%; 22% | 38%; 26%; 3%; 33% | 4% stolen; 39% idle |
| Its MB/s | 234 | 258 | 164 |
| Seal to quorum: half; 99% | 16; 49 ms | | 6; 25 ms |
| The slower client machine: stolen; idle | 62%; 12% | 47%; 13% | 8%; 55% |

The two builds ran on different machines, and the second set was faster, as the floor shows. [The manual](../../docs/scale.md#the-cached-ledger) has the alternating runs and those of five minutes.
Through the proxy's Unix socket, 371cd54a also held 750,000/s for five minutes in which a site was cut off for 255 s and returned: no refusal, a longest pause of 78 ms, and a p99 of 48 and 88 ms on the two client machines.

Over TCP, 49a84bf0 held the rate through an outage of five minutes, but fell 2 s behind in the last 25. Compared with a minute before, the writer's stolen time rose from 6 to 24% and a client's from 17 to 27%,
and the median time to the quorum from 8 to 25 ms. With a site down, a commit needs four of six log copies in two sites, so there is less slack for a slow machine. No change was tried against that.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| The client machines | The proxy and the generator take about 7 µs for each row change, against the writer's 4. Without TCP and TLS between them, capacity is 22% higher |
| The log's three copies on the writer's link | 207 bytes for each row change, so a link of 300 MB/s ends near 1,450,000/s |
| Stolen time decides the tail | At 750,000/s the median second's p99 is 26 ms, and the whole run's 55. The floor's p99 ranged from 27 to 119 ms between runs |
| The large ledger's reads | 1.5 for each row change, at 16 to 25 ms for each message |
