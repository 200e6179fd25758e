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

Each run also grew the data, and the machines differ between the two tables.

| Commit | Change | Row changes/s; the floor | Wait for the slowest read | The writer's µs |
|---|---|---|---|---|
| 83463237 | | 202,000; 328,000 | 69 ms | 17 to 18 |
| 86488fec, without a profile, 130 MiB | [Relays on each host, and all sites](read_relays.md) | 239,000; 369,000 | 54 ms | 17.1 |
| 88321041, on other machines, 110 MiB | Also [small frames](partial_frames.md), [cheaper descents](resumed_transactions.md) and cheaper batches | 335,000, and a minute later 182,000; then 266,000 | 60 ms at the lower rate | 14.9 at the lower rate |

The stolen time decided that last row: over those runs it was half of the writer's running time. So the changes' own gains in capacity are **not** separated at this size. Their files have counts from one machine.

| 88321041 at 336,000/s on 4,096 connections: median (highest) | User | Kernel | Stolen | Idle | Sent, MB/s |
|---|---|---|---|---|---|
| The writer | 45% | 21% | 14% | 19% | 111 |
| 60 data machines | 9% (13%) | 15% (21%) | 3% (58%) | 71% | 3.1 (4.7) |
| 9 log machines | 8% (12%) | 11% (15%) | 1% (51%) | 80% | 61 (74) |
| The load and its proxy | 16% | 22% | 29% | 33% | 41 |

A read's message took 25, 33 and 49 ms for half, 90% and 99%, so slow data machines no longer make the tail. The quorum took 16, 33 and 66 ms.

At 200,000/s through the same faults, nothing collapsed. After the writer's loss the backlog took 36 s to drain: the successor's host withheld over half of its time, and the clients logged in at 240 a second.
The floor then did less than Hexad, 214,000 against 318,000, because it sent slow machines their full share. It now picks the least loaded of six nodes.

## The final runs

[The manual](../../docs/scale.md#the-large-ledger) has them. Three machines with much stolen time were replaced first, for all systems alike. At 250,000/s the slowest read took 33 ms and the quorum 9, and the writer was a third idle.

- **Uneven keys were the worst case.** With Zipf accounts, eb433269 did 41,000/s with a p99 of 7.3 s, in a [lock convoy](partial_frames.md). With reads outside the row locks, e56bec77 held 250,000/s for 20 s with a p99 of 97 ms. It had 200 MiB of cache against 110, and more data.
- On 2,048 connections the floor itself held 250,000/s in only one run of three, so the runs use 4,096.
- With two load machines, the kit read the replicas only from the first. So the uniform run offered them half of the stated rate, and got 20,400 reads/s.
- In five minutes of Zipf accounts on 4,096 connections, a backlog of 6 s formed at the start and was gone within 45 s. The remaining convoy is the likely cause; that was not confirmed.
- The cached ledger at 750,000/s with a site down and stalls did 570,000 to 650,000/s for 20 s, while it still read 78 bytes for each row change, and then about 800,000. c19c3e76 was not run beside it,
  so the effect of [the change to the log's hedges](../decisions/log_hedging.md) at this size is unknown. The writer sent 145 bytes of log for each row change.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| The writer's cores | 12.9 µs for each row change, and 3.8 more in the tunnel. 750,000/s would take 12.5 cores of eight, with none stolen |
| Its session threads | 7.8 µs, against 2.6 when cached. The descents are the only function over 3% of the machine |
| Its other threads | Replies to reads 1.2 µs, batching them 1.1, the log 1.25, data streams 0.6. One thread batches, so it would saturate near 900,000/s (calculated) |
| The machines | The floor reached only 399,000/s there, so twice 0.3.0's rate would have been more than the floor |
| A failover | Clients need 8 to 16 s to log in again on 4,096 connections. Whether the generator's 32 threads or SCRAM's CPU time limits that was not separated |

## On one machine

Commit eb433269 against c19c3e76, three alternating runs of `scripts/bench capacity foreign-key proxy` and `applications`, with `--no-peer --duration 3`. The host withheld up to eight cores, and one commit's runs differed by up to 2.5 times.
So these **neither show nor exclude** a loss of 5%, and the gains mean nothing. No row was worse in all three pairs. [Instruction counts](cost_of_0_4_0.md) rose by at most 2.6%.

| Median (range) | c19c3e76 | eb433269 |
|---|---|---|
| Capacity, in thousands of row changes/s | 428 (413 to 710) | 628 (438 to 754) |
| The same, 256 x 8 | 1,105 (865 to 1,334) | 1,252 (1,191 to 1,271) |
| The same without reads | 1,546 (1,526 to 1,676) | 1,478 (1,204 to 1,688) |
| The Zipf ledger; with a foreign key | 761 (551 to 822); 601 (583 to 837) | 882 (650 to 884); 744 (536 to 879) |
| A lone commit's p50, in ms | 1.04 (0.83 to 1.14) | 1.17 (0.80 to 1.19) |
| Ten applications at 32 clients, as a ratio | | 0.83 to 1.36. The four below 0.95 are within the older range |
| Six at 256 clients | | 1.08 to 1.66 |
