# Earlier figures on separate machines

The manual's sections as they stood for earlier builds. [Scale](../docs/scale.md) has the current figures.

## 12 to 18 storage machines, at bdc77b8

The machines are virtual, with an 8-core writer and 8-core clients. A tunnel carries the traffic on their own cores, with a round
trip of 2 ms when idle and 5 to 10 ms under load. Their speeds differ by a factor of two, so only figures of one table
compare. TLS and fsync are on, and every run but the floor's is verified. Figures are the median (range) of three alternating
closed loops of 6 to 10 s on commit bdc77b8, unless stated. CPU time is for each row change. The commands are those of the
[kit](../bench/README.md#separate-machines). The floor ran with an interval of 1 ms and all nodes, without a search for its best settings.

### The large ledger

One client, five replicas, and 18 storage machines of 4 cores. The ledger has 240,000,000 accounts and at least 115,000,000 indexed
entries: by calculation 32 GB of pages, or 95 times the writer's 320 MiB cache, and more after each run. Each node's own cache has its default size.

    bundle/run measure large --accounts 240000000 --initial-entries 115000000 --load-connections 12

| 2,048 connections | Rate | p99, in ms | Writer CPU, in µs |
|---|---|---|---|
| Through the proxy | 281,000 (257,000 to 308,000) | 122 (110 to 145) | 15.9 (15.1 to 16.9) |
| Directly | 251,000 (229,000 to 262,000) | 130 (128 to 150) | 18.1 (17.6 to 20.5) |
| The floor, through its proxy | 541,000 (517,000 to 562,000) | 81 | |
| The floor, directly | 261,000 (236,000 to 284,000) | 146 | |
| Through the proxy, `--rate 250000 --duration 300`; one run | **250,000** | **497**; p50 46 | 17.0 |
| The floor at that rate | 250,000 | 40 (38 to 53) | |
| 250,000 offered with a site down, for 90 s; one run | 201,000 | Overloaded | 20.6 |
| `large-pooled`, 12 connections, with a site down; one run | 203,000 | 129 | 18.7 |

The rate of 250,000 holds for five minutes, but **misses** its latency target of 120 ms, which is twice 1.5 times the floor's p99.
The median second's p99 was 82 ms, and 47 of 300 seconds were above the target. The cause of the worst, at 629 ms, was not isolated.
With a site down, the rate is **missed** too. The writer receives 260 to 350 bytes of reads for each row change. All nodes together take 83 µs in the
five-minute run, materialization included. With so small a cache, its frames [limit the reads in flight](decisions/cell_reads.md#finishing-a-read-on-the-loop-that-started-it).
Release 0.1.0 reached 16,400 on another set of machines, with a ledger 69 times its cache.

### The cached ledger

Two clients, five replicas of 4 cores, and 12 storage machines of 4 cores: `bundle/run measure SCENARIO --client-hosts 2`.
PostgreSQL 15 commits on four of six copies, with TLS and no pooler.

| Scenario | System | Rate | p99, in ms | Writer CPU, in µs |
|---|---|---|---|---|
| `cached`, 4,096 connections | Through the proxy | 614,000 (546,000 to 622,000) | 138 (119 to 146) | 8.3 |
| | The floor, through its proxy | 540,000 (507,000 to 857,000) | 108 | |
| `cached`, 2,048 connections | Directly | 433,000 (365,000 to 475,000) | 83 (76 to 93) | 10.6 |
| | Release 0.1.0 | 420,000 (307,000 to 450,000) | 107 (94 to 127) | 11.0 |
| | The floor, directly | 402,000 (315,000 to 428,000) | 105 | |
| `cached --rate 450000 --duration 300 --replica-reads`, 2,048 connections; one run | Through the proxy | **450,000** | **100**; p50 26 | 8.6 |
| | The floor at that rate, for 8 s | 451,000 | 60 (55 to 78) | |
| `pooled`, 12 connections | Directly | 629,000 (547,000 to 657,000) | 45 | 6.0 |
| | The floor | 881,000 (849,000 to 1,093,000) | 29 | |
| `interactive`, 2,048 connections | Through the proxy | 184,000 (172,000 to 185,000) | 242 | 19 |
| | PostgreSQL, at the better of 512 and 1,000 connections | 26,600 (25,500 to 27,600) | 491 | |
| | The floor, through its proxy | 308,000 (301,000 to 317,000) | 85 | |

The target of 750,000 is **missed**: the floor did not hold it on these machines either. At 450,000, which is 83% of the floor's
capacity, the p99 is over the latency limit of 89 ms. In that run each replica served about 12,000 reads/s, but their latency was
not measured validly; in a later run of 20 s, one client saw a read p99 of 16 ms. Interactive clients reach 6.9 times PostgreSQL,
and 60% of the floor; the generator and the proxy then use most of the clients' cores.

Failover through the proxy, at 200,000/s on 2,048 connections, with a working set of under 1 GB and three of each event in one run, unless stated:

| Event | Longest pause | Target |
|---|---|---|
| The writer's process is killed | 357, 374 and 605 ms | 500 ms: **missed** once |
| `hexad switchover` to a replica that restarted 10 s before | 269, 348 and 805 ms | 200 ms: **missed** |
| The writer and its site's nodes are cut off; once, at 100,000/s | 2.2 s | 2 s: **missed** |
| Another site is cut off for 40 s; once, at 450,000/s from one client | Under 80 ms, with no refusal and a p99 of 72 ms | |

At 200,000/s, the offered rate returned 3 to 5 s after each event, as all 2,048 sessions log in again. The target is 2 s.

### Other workloads

One client, one replica of 8 cores, and 12 storage machines of 2 cores. Hexad's cache and PostgreSQL's `shared_buffers` have 128 MiB, but
PostgreSQL also has all of its data in the kernel's cache. `bundle/run workload NAME --groups 500000`, on 512 connections:

| Workload | Through the proxy | PostgreSQL | Ratio | Read bytes for each row change |
|---|---|---|---|---|
| `payments` | 48,200 (47,700 to 50,500) | 26,600 (19,300 to 27,000) | 1.8 | 6,000 |
| `orders` | 70,900 (70,800 to 72,100) | 44,800 (38,000 to 46,800) | 1.6 | 4,900 |
| `cards` | 47,800 (45,900 to 48,200) | 28,600 (25,400 to 30,400) | 1.7 | 5,900 |

All **miss** the target of three times. A range read, or two keys in one leaf, takes the whole leaf, so these receive 280 to 350 MB/s.

| Case | Result |
|---|---|
| Cold point reads on the replica: `workload readings --groups 30000000 --on-replica --connections 16 --pipeline-depth 256 --send-interval 500` | 199,900/s (179,300 to 200,000) |
| A cold scan there: `scan --on-replica --groups 10000000` | 309 MB/s (304 to 324); 271 (261 to 275) at an old snapshot |
| A lone commit's p50: `measure lone`, with the default cache | Directly 4.95 ms (4.92 to 4.98); through the proxy 5.31 (4.98 to 5.73); PostgreSQL 5.37 (5.05 to 5.70) |

## 600 nodes with log nodes, at f37f934

The machines are those [below](#machines-and-method), but with two load generators of 8 cores, five idle replicas of 4, and nine [log nodes](../docs/log_segment.md) of 4. The load is the Zipf ledger
with 13 million cached accounts, on ordinary connections through proxies. Every run of Hexad was verified. [The journal](decisions/where_the_time_goes.md) shows where the time goes.

```sh
scripts/bundle hosts bundle --set volume.initial_segment_count=4000 --set storage.redo_memory=384MiB --set storage.page_cache_size=64MiB
bundle/run measure cached --route proxy --accounts 13000000 --client-hosts 2 --connections 4096 --duration 6
```

| Closed loop; three alternating runs | Row changes/s | p99 | The writer's µs for each |
|---|---|---|---|
| Hexad | 685,000 (455,000 to 717,000) | 149 ms (147 to 213) | 6.6 |
| Commit 9943ee9, which has no log nodes | 290,000 (235,000 to 302,000) | 331 ms (217 to 442) | 12.3 |
| The floor | 1,038,000 (980,000 to 1,041,000) | 123 ms (88 to 126) | |

The machines' hosts withhold up to half of a machine's time, which varies within a minute and decides each figure. With under 2% of the writer's withheld, single runs on other machines reached 794,000 and 888,000/s.

| Load | Result |
|---|---|
| 750,000/s offered for five minutes, with `--rate 750000 --duration 300` | 737,000/s, behind a backlog of up to 41 s, so the target is **missed**. The floor held that rate for 30 s, with a p99 of 85 ms |
| The large ledger: 50 million accounts, 22 million entries, 64 MiB of cache, and a backup | 221,000/s with a p99 of 175 ms on 2,048 connections, and 188,000 on 4,096. The floor reached 478,000. The target of 250,000 is **missed** |
| A backup to MinIO, in closed loops of up to 888,000/s | The latest restorable point was at most 2.4 s old: met |

| Faults | Result |
|---|---|
| 600,000/s offered for five minutes. A site is cut off for 260 s and returns. Meanwhile one other data node is always stopped, for up to 18 s each | 546,000/s behind a backlog of up to 65 s, and the longest pause was 128 ms. The rate held until the first stall of over 15 s. Each of those three caused refusals for 0.1 s, which have [since been fixed](bugs/replacement_in_outage_refuses_writes.md): **missed** |
| A site is cut off at 20,000/s, and then a node with 40 copies of 1.5 MB is killed | All 40 are repaired at once, on 18 machines. Commits pause for 2.0 s |
| Every machine but the load generators loses power at 100,000/s, with its unsynced writes | Commits resume after 24 s, and every acknowledged one is present. With cold caches and a 4-core writer, the rate was still under 85,000/s 35 s later |

## 600 nodes without log nodes, at 2e0635b

### Machines and method

The machines were virtual, with 4 GiB for each core, and labelled as three sites with no added delay. A tunnel carried the
traffic on their own cores, with a round trip of 2 ms when idle. Their speeds can differ by a factor of two.

| Role | Machines |
|---|---|
| Writer; load generator | One of 8 cores; one of 4 |
| Two replicas | One of 4 cores, and one of 2 |
| Nine etcd members and three controllers | Three, of 6 cores |
| 600 storage nodes | 60, of 2 cores, with ten processes each |

The volume has 4,000 segments. All take writes, but each holds under 1 MB. The load is the Zipf ledger with TLS and
fsync, started through the [kit](../bench/README.md#separate-machines). Latency is measured at the client. A *pause* is a gap
between acknowledgements, and commits are *blocked* during any pause of over 100 ms. Every run with a fault or in a
closed loop was verified. The build was commit 2e0635b, with the fixes that the journal names added as they were found.

```sh
scripts/bundle hosts bundle --set volume.initial_segment_count=4000 --set storage.redo_memory=128MiB
hexad bench --dsn DSN --accounts 13000000 --rate 100000 --connections 128 --pipeline-depth 32 --threads 3 --json
```

### Throughput

| Load | Row changes/s | p99 | Target |
|---|---|---|---|
| As above | 100,000 | 94 ms | |
| Cached, in a closed loop with `--connections 12 --pipeline-depth 1024 --send-interval 2000`; three runs of 8 s | 597,000 (576,000 to 605,000) | 277 ms | 750,000: **missed** |
| `run measure large --accounts 25000000 --connections 768`, with a cache of 32 MiB; 8 s, just after loading | 18,600 | 1.5 s | 250,000: **missed** |

In the cached runs the writer used 4 of its 8 cores, and sent 170 MB/s to storage. The busiest storage machines were over 80%
busy, and every commit waits for some of their nodes. Neither load was profiled.

### Losing a site

The site had no writer, and was cut off under the load above, with `--live-entries 1000000`. For the stalls, `run stall` kept one of the other
400 nodes stopped, for 0.1 to 20 s at a time.

| Case | Result | Target |
|---|---|---|
| No node stalls. The site had the active controller | No refusal. The longest pause was 118 ms. All 16,000 log-only voters had joined after 19 s | No refusal, and no pause over 250 ms |
| Nodes stall for 480 s, from 90 s after the cut | Never blocked. The longest pause was 91 ms | Under 0.1% |
| Nodes stall from before the cut; on average one, and at times two | Blocked for 23 s of the first minute, with refusals, and never in the next 104 s | Under 2%: **missed** |

Until a segment has its log-only voters, a stall of any of its four copies blocks every commit, and they cannot join while it lasts.
[simulation.md](../docs/simulation.md#a-site-outage-at-scale) has longer runs.

### The site's return

| Outage | Until healthy, under load | Redo fetched, of what the writer would have sent | Commits meanwhile |
|---|---|---|---|
| 164 s | 103 s | About 0.8 | The full rate. The longest pause was 112 ms, and the worst second's p99 190 ms |
| 610 s, before sources had a throttle | 146 s | About 0.8 | A third of the rate for 17 s, and no refusal |

No page was transferred, because the peers still had the log. The target is at most 1.2 times what was missed; the writer's bytes
include frame headers. With the throttle, the site fetches about three seconds of missed log in each second.

### Power loss

Every machine but the load generator's lost power under load, with its unsynced writes. `run start --after-power-loss` followed 1 to 2 s later.
`hexad bench --verify lookup` then found every acknowledged transaction. The target is 30 s.

| Case | From the start of the last needed process to a commit |
|---|---|
| Three sites; three runs | 20, 17 and 20 s |
| One machine's ten nodes start a minute late. Ten segments had two copies there, so recovery waited for them | 3 s |
| One site stays down. `hexad node declare-lost site-c` begins 5 s after the start, and takes 14 s | 21 s |

In the run that was analysed, etcd's members took 10 s to admit each other and elect a leader, the nodes 4 s to register, and the
recovery 0.2 s. After the late start a 2-core replica became the writer; `hexad switchover` moves the role back.

### Repair

A node was killed in an idle cluster of 15, each on its own machine of 2 cores. Its copies had 296 MB each, and four nodes received them.

| Run | From the first transfer's start to the last one's end | Rate | Share of the receivers' links, at 287 MB/s each |
|---|---|---|---|
| Five copies | 2.3 s | 660 MB/s | 57% |
| Four copies | 2.1 s | 570 MB/s | 50% |

Both **miss** the target of 70%. The fastest transfers filled their link, and the others ran at half of that. The cause was not
profiled; receivers also serve as sources, on the same two cores.

### Figures of release 0.1.0

These have not been repeated. The machines were of the same kind.

| Case | Result |
|---|---|
| One incompressible segment of 10 GiB is rebuilt, on 2-core machines | 43.8 s, or 86% of the link. With a site and a node lost, writes would be refused for about as long (extrapolated) |
| 600 nodes: the writer is killed under load | Log recovery takes 82 ms. It does not grow with the data |
| 600 nodes: three are added, and one is drained, at 50,000 row changes/s | They had 31 to 37 copies after 30 s, and it was empty in 1.9 s. No commit failed |
| 600 nodes: one stalls, with three sites | The log's p99 and a replica's read p99 do not change |
| 12 nodes, five minutes at 750,000 row changes/s | The rate is held, with a p99 of 133 ms. The writer's link is the limit, and replica reads take seconds |
| An idle node with 40 copies, among 600 | 0.8 to 0.9% of a core, and 29 MB, or 65 MB after a load. The targets of 0.5% and 40 MB are **missed** |
| The page indexes of 40 full segments (`page_index_benchmark`) | 9.5 to 12.3 bytes for each page, and 606 MB at 429 GB. That is without the 4 bytes of each page's version hash. So a node with 400 GB needs about 0.9 GB besides its redo memory and page cache (extrapolated) |
