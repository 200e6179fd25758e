# The log segment on separate machines

**Question.** On one machine 600 data nodes, the writer and the load share 32 cores, and the network is free. That cannot show whether the writer's cores, its link
or the log nodes limit the main job: 750,000 row changes/s at 600 nodes, also with a site down. The smallest layout that can has an 8-core writer, two client
machines, five replicas, nine log machines, three for etcd, and 60 of two cores with ten nodes each.

**Method.** The [kit](../../bench/README.md#separate-machines), with 4,000 segments, 13 million accounts, TLS and fsync. The machines are virtual, and a tunnel carries
their traffic on their own cores, with a round trip of 2 ms. Each figure is one run unless it has a range.

## With distribution by the writer (42243de)

| Load, through proxies | Hexad | Floor |
|---|---|---|
| Closed loop, 2,048 connections | 474,000 and 439,000 row changes/s | |
| Closed loop, 4,096 connections from two machines | 527,000 | 1,642,000 |
| p99 at 250,000/s, with 10,000 reads/s on each replica | 34 and 40 ms | 18 and 22 ms |
| p99 at 750,000/s | Not reached | 25 and 49 ms |
| The large ledger: 50 million accounts, 22 million entries, 64 MiB of cache | 47,700, p99 877 ms | 453,000, p99 148 ms |

- **The writer's link is the first limit.** It sent 471 MB/s, about 1,000 bytes for each row change: nine log copies, six data copies and a replica, at 63 bytes each.
  The spares were fed because the full link delayed every batch by more than their 20 ms, which filled the link further. At 250,000/s it sent 780 bytes.
- **Its cores are the second.** It took 9.7 µs for each row change: 6.3 in the session loops, 1.2 in the log's loop, 1.3 in the data streams and 0.6 in the distributor. The tunnel took another
  1.3 cores, and the host 0.9.
- The guess that the log nodes would limit the rate was wrong: they were 90% idle, and the data machines 75%.
- The large ledger's read messages carried 1.8 reads each, and the writer took 66 µs for each row change.

At 250,000/s, a site was cut off for a minute while one other node was always stopped, for up to 19 s. The cut and the stalled log nodes cost nothing, but writes were refused twice:
for 1.4 s, when over 100 healthy nodes fell silent 8 s into a stall; and for 2.7 s, when the site's first node answered again, which ended the outage's rules before its copies had caught up.
Then every machine but the clients' lost power with its unsynced writes. Commits resumed after 26 s, and every acknowledged one was found.

## With distribution by log nodes, and frames on a schedule

Another set of machines, whose writer had a slower processor, so only the ratios to the floor compare with the first.

| Load, through proxies | Hexad | Floor |
|---|---|---|
| Closed loop, 4,096 connections from two machines | 496,000 and 481,000: 52% of the floor, against 32% | 943,000 |
| p99 at 375,000/s, in runs of 5 s | 262 and 131 ms | 48 and 37 ms |

- The writer sent 405 bytes for each row change, and no spare was fed. A distributor's machine was about 35% busy.
- **The writer's cores are now the limit:** they were 7% idle, at 11 µs for each row change. Of the machine, the session loops had 52% (the engine 21, SQL 13, the protocol 6), and no
  function over 5%. The log's loops had 9%, the tunnel 13%, and the distributor 4%, for chunks that it built and never sent.
- The large ledger with compact frames and wider read batches reached 117,000/s, with a p99 of 371 ms, 5.3 reads in each message and a writer that was half idle. Another generator may have overlapped that run.

**Next question.** Do the outage rules, the failover and the power loss hold with distributors on a real network, and what rate holds for five minutes, beside 9943ee9?

## With the outage rules, beside 9943ee9

A third set of machines, with an older processor in the writer. Both clusters ran on them at once, and took the load in turn. [The manual](../earlier_figures_separate_machines.md#600-nodes-with-log-nodes-at-f37f934) has the figures.

| Round | Row changes/s: new; 9943ee9; floor | Writer's µs for each: new; 9943ee9 | Its bytes |
|---|---|---|---|
| 1, just after loading | 364,000; 256,000; 1,019,000 | 13.2; 12.0 | 418; 437 |
| 2 | 478,000; 304,000; 1,248,000 | 11.1; 12.1 | 426; 440 |
| 3 | 508,000; 333,000; 1,246,000 | 10.4; 11.6 | 402; 449 |

- The first start [never founded etcd](../bugs/etcd_hedges_cause_handshake_storm.md). Meanwhile 9943ee9 alone reached 316,000, 347,000 and 344,000/s, so the idle neighbour may cost it a tenth.
- Before the first round's run, the writer once refused writes for one segment. Its log was not kept, and two later starts had no refusal. A writer opens as soon as each segment has a
  read quorum, so three nodes that are still connecting would explain it, as I12 requires; that is unconfirmed.
- Neither refusal of the first outage came back. The random stalls hit no log node this time. The floor was not run at 300,000/s, so that run has no latency limit to compare with.
- 750,000/s needs about 7 µs for each row change. The session loops alone take 6 to 8.5, spread over hundreds of functions. Not tried: plans shared between sessions, since each of 4,096
  has its own and finds it cold; profile-guided optimization; and building no chunks on the writer while distributors deliver them.
