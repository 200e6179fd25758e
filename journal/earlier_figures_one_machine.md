# Earlier figures on one machine

These figures left [the manual](../docs/performance.md#one-machine) because they are of older builds. The text is unchanged, so it describes the code of its time.

## Release 0.1.0

One otherwise idle virtual machine runs the whole default cluster (12 storage nodes, 9 etcd members, a writer and five
replicas) and the load generator. It has 32 AMD EPYC cores at 2.45 GHz, 32 MiB of L3 cache, 125 GiB of memory, one virtio
disk with ext4, and Linux 6.18. Its host is shared. TLS and fsync are on, and every run checks its answers. The peer is
PostgreSQL 15 with five standbys, committing on four of six copies, on the same machine.

Figures are the median (range) of three runs on the source of commit 3e37a0b, unless stated. The
tail depends on *steal*, the cores that the host withholds. It ranged from none to over eight.

### Sustained load

The Zipf ledger with random memos and deletes, offered at 750,000/s, while each of five replicas serves 10,000 reads/s.
`--pool` offers it on 12 pipelined connections, and the default on 512. The warm-up is a fifth of the duration. It
matters: while a new cluster's memory and WAL files grow, for about a minute, a second's p99 is up to twice as high.

| `scripts/bench sustained` | `--pool --duration 300` | `--pool --duration 1800`, one run |
|---|---|---|
| Row changes/s in every minute; transactions/s | 750,000; 70,000 | 750,000; 70,000 |
| p50, in ms | 4.4 (4.4 to 4.5) | 5.2 |
| p99 | **8.5** (8.5 to 8.6) | 15 |
| p99.9 | 13 (12 to 17) | 23 |
| Longest pause | 27 (12 to 64) | 24 |
| Median of each second's p99, by minute | 7.7 to 8.7 | 8.0 to 18 |
| Steal, in cores | 0.05 (0.04 to 0.13) | 0.93 |
| Replica read p99, in ms | 1.6 | 3.2 |
| Each second's replica lag p99: median; worst | 8.4; 24 (21 to 33) | Worst 49 |
| CPU per row change in writer, replicas, storage and generator, in µs | 6.9; 5.1; 3.6; 5.6 | 7.0; 6.1; 4.2; 5.8 |
| Redo bytes per row change per copy | 42 | 44 |
| Memory, by minute, in GiB | 15.0 to 15.5 | 15.5 to 15.8 |
| Backlog | 8.5 to 10.1 | 8.6 to 9.1 |
| Disk use, with 5,000,000 live entries | 17.2 to 17.6 | 17.5 to 17.6 |

**With pooled connections on a quiet host, 750,000/s is sustained within the latency limit.** The thirty-minute run was on
a busier host, beside light work. It was level and kept its writer, and its p99 was **over the limit**.

On the default 512 connections, each transaction takes a packet of its own, and the writer and the generator need about a
third more CPU. One five-minute run, with 3.5 cores of steal, held 750,000/s with a p50 of 12 ms and a p99 of 1.3 s; the
median second's p99 was 27 to 68 ms. **512 connections have not met the latency limit at this rate with replica reads,** on
quieter hosts either ([journal](decisions/session_loops.md)).

### Capacity

Closed loops of 5 s after a warm-up of 2 s, so none is sustained.

| Connections x transactions in flight | Replica reads | Row changes/s | p99, in ms | Scenario |
|---|---|---|---|---|
| 512 x 1 | Yes | 618,000 (363,000 to 674,000) | 18 (15 to 29) | `capacity`; steal 0.9 to 8.5 |
| 256 x 8 | Yes | 1,060,000 (1,020,000 to 1,140,000) | 37 (33 to 39) | `capacity` |
| 256 x 8 | No | 1,380,000 (1,330,000 to 1,440,000) | 25 (24 to 26) | `capacity` |
| 512 x 1 | No | 853,000 (636,000 to 860,000) | 8.9 (8.8 to 14) | `connections` |
| 5,000 x 1 | No | 1,310,000 (1,300,000 to 1,430,000) | 64 (52 to 64) | `connections` |
| 512 x 16 | No | 1,740,000 (1,440,000 to 1,830,000) | 64 (60 to 77) | `overload` |

**1,500,000/s is reached only without replica reads, briefly, and outside the latency limit.** The limit is the CPU of the
one machine. At 1,060,000/s with reads, the processes spend about 21 µs per row change, or 22 cores, and etcd one more.
That is 7.5 µs in the writer, 5.5 in the replicas, 2.6 to 4.5 in storage and 4.7 in the generator, so 1,500,000/s would need about
30 of the 32 cores. Profiles are flat, and a fifth to a half of the servers' and the generator's time is in system calls
([journal](decisions/session_loops.md)). [journal/baseline.md](baseline.md) compares with the first working commit.

### Beside PostgreSQL

`scripts/bench ledger --duration 6` runs `ledger.py`, with each side at its best client count. [SQL](../docs/sql.md#speed) has the
other workloads.

| Workload | Hexad | PostgreSQL | Ratio | Target |
|---|---|---|---|---|
| Zipf, pipelined | 630,000 (589,000 to 654,000); p99 17 ms | 42,000; p99 68 ms | 14.8 (13.6 to 15.8) | 10: met |
| Uniform, pipelined | 543,000 (445,000 to 614,000); p99 22 ms | 121,000; p99 15 ms | 4.1 (4.1 to 5.1) | 5: **missed** |
| Interactive | 233,000 (222,000 to 237,000); p99 11 ms | 78,000; p99 71 ms | 3.0 (2.9 to 3.6) | 2: met |
| One client's p50, in ms | 1.5 (1.4 to 1.9) | 1.5 (1.4 to 1.6) | | No worse: equal |
| One client's p99, in ms | 3.2 (2.6 to 4.1) | 2.4 (2.1 to 2.6) | | No worse: **missed** |

The writer spends 16 to 22 µs per row change here, against 10 with `hexad bench`. pgbench prepares about 250 statements
on each connection, and these figures precede [shared plans](../docs/queries.md#plans). One client's tail was not analysed.

### Other targets

Runs of 5 s, 8 s for `hot`, and 20 s for `stall` and `site`.

| Target | Measured | Scenario | Result |
|---|---|---|---|
| 750,000 with one node stalled at all times | 749,000; p99 13 ms (12 to 17) | `stall --pool` | Rate met; latency limit **missed**. These runs lie within the first minute, and resumed nodes catch up |
| 750,000 with a site down | 751,000; p99 16 ms (8.5 to 23) | `site --pool` | Rate met; latency limit **missed** in two runs. These too lie within the first minute |
| p99 during a repair at 250,000, at most twice | 1.5 times (1.1 to 1.8) | `repair` | Met, in repairs of about 1 s |
| 50,000 updates/s of one account | 62,000 (60,000 to 63,000) | `hot` | Met |
| 80 bytes of redo per row change per copy with `ledger.py`, and 100 with random memos | 41 and 65 | `redo` | Met |
| Online p99 within 20 ms, beside batches of 500,000/s | 16 ms (15 to 20), with both rates held | `settlement` | Met; the worst run is at the limit |
| 5,000 connections keep 80% of the best throughput | 99% (98% to 107%) of the best with one transaction per connection; 75% of 512 x 16 | `connections` | Met with like clients; **missed** against deep pipelines |
| Twice the capacity offered | 104% (98% to 104%) of the throughput; the writer's 1.2 GiB unchanged | `overload` | Met |
| Five replicas cost the writer under 15% | 14% (11% to 15%) | `replicas` | Met; the worst run is at the limit |
| Replica lag p99 under 20 ms at 250,000 | 13 ms (7.6 to 13) in the worst second | `repair` | Met |
| A switchover pauses commits for under 1 s (8872ef1, one run) | 0.16 s | `failover` | Met |
| Commits resume within 5 s of killing the writer (8872ef1, one run) | 2.1 s, of which 2 s are a wait for the lease that no longer exists | `failover` | Met |
| A node paused for a minute, then a site for five, at 250,000 (8872ef1, one run) | No failed commit, the writer's memory level at 950 MiB, and six copies live within 7 s of the site's return | `hexad local pause` | Met. [journal/decisions/wal_latency.md](decisions/wal_latency.md) has the latency while a site catches up |

## 600 nodes, before 65d82bdf

600 storage nodes and nine [log nodes](../docs/log_segment.md) on one idle 32-core virtual machine, with data on tmpfs, TLS, one replica, and 13 million
cached accounts through the proxy. The writer distributes. One verified load of 6 s of each kind, while the host withheld about one core; `scripts/bench nodes` runs this comparison.
[The journal](decisions/frame_schedule.md) has the profile, and runs on a quieter host that met both targets.

| Load | Result | Target |
|---|---|---|
| 250,000 row changes/s offered | 252,000, with a p99 of 30 ms | 10 ms: **missed** |
| Capacity | 776,000, which is 68% of that of 12 nodes (1,147,000) | 70%: **missed** |

## Repair, before 65d82bdf

One run at 6249e1ec, unless stated.

| Target | Measured | Scenario | Result |
|---|---|---|---|
| Repair at 70% of the limit, with a site down | 2.54 and 2.57 GB/s, or 81%, and commits resume 1.8 and 2.1 s after the kill (75b8961f). Alternately, 9943ee9: 0.57 to 0.78 GB/s, and 3.9 to 5.4 s | `segment` | Met |
| The same without load | 2.57 and 2.63 GB/s, or 83% (75b8961f) | `segment` | Met |
| 30% under load, with at most twice the p99 | 40%, and a p99 of 29 ms against 5.6 | `segment` | Latency **missed** |
| 10 GiB in 5 s | 4.2 s for the transfer, by extrapolation. It starts about 1 s after the kill | `full-segment` | Unmeasured |
