# Reads on the writer without a clock

The writer answered reads while its lease was valid on its own clock. A suspended virtual machine's clock stops, so it
woke with a valid lease after its successor had committed, and returned the old value in 3 of 40 reads. With its site also
cut off, so that nothing tells it of the successor, all five queries of `tests/integration/test_leadership.py` give a
wrong answer under `lease_reads = true`: three old values, a false duplicate key, and a false "no such table".

## Options

| Proof that this server is the writer | Verdict |
|---|---|
| The lease | Free, and wrong when a clock stops. Kept as `lease_reads` at first, and [deleted later](../bugs/lease_reads_return_stale_rows.md) |
| One empty commit, the old fallback | Right, but a read costs a disk write on four copies, and fails with three |
| Heartbeats on the append streams | Not built. A node answers a frame only once its WAL is durable, and never reports a copy that it has dropped, so replaced copies would vouch for a deposed writer |
| The next batch; else a probe of one segment; else etcd | Chosen. See I9 in `docs/protocol.md` |

## Cost

One machine with 32 cores, **shared with other work at a load average of 60 to 80**, so only the ratios mean much. Six
nodes, three alternating runs of a few seconds. Reads are prepared point reads from `pgbench`. Writes are `hexad bench` at
50,000 row changes/s. CPU is the writer's.

| | Lease reads | Rounds (the default) | Rounds on connections of their own |
|---|---|---|---|
| Lone read, median, µs | 44, 30, 35 | 437, 546, 459 | 446, 288, 380 |
| Reads/s on 64 connections, thousands | 61, 65, 35 | 19, 31, 18 | 29, 30, 19 |
| CPU per read there, µs | 20, 23, 19 | 54, 55, 61 | 54, 47, 43 |
| CPU per row change, writes only, µs | 18.8, 15.9, 13.7 | 17.9, 18.5, 15.4 | 17.8, 21.5, 15.7 |
| Median of 5,000 reads/s beside the writes, ms | 0.8, 1.3, 2.3 | 7.9, 6.9, 5.4 | 9.7, 3.9, 7.8 |
| Median commit in those runs, ms | 3.9, 5.6, 8.0 | 8.0, 6.7, 5.3 | 9.8, 3.7, 7.1 |
| From SIGKILL of the writer to the next open epoch, ms | 2017, 2021, 1954 | 89, 80, 109 | 98, 45, 85 |

Writes need no round of their own; a batch adds one counter and one watermark, which these runs cannot resolve. Reads on
the writer pay: a round trip when idle, and **as long as a commit under write load**. Replicas are unaffected. [Shorter
rounds](#shorter-rounds) came later.

Connections of their own, on the rounds' loop, save two thread hops and perhaps a fifth of the CPU per read. But a new
writer then needs six TLS handshakes before its first read, beyond the limit on connection attempts, which two tests of
failover caught. That variant differed only in an `RpcClient` for each `Witness`.

## Shorter rounds

A lone read crossed threads four times inside the writer, a probe went to six nodes, and a read that arrived during a probe
waited for that one and then its own. Now the session starts the probe, the reply wakes the session, and a probe goes to the
four voters that last answered first. Probes overlap, and under write load one starts every 2 ms or round trip. The changes
were measured only together: on an idle 32-core virtual machine (three runs), and in the simulator with fixed delays.

| | Before | After |
|---|---|---|
| Lone read, mean, µs | 570, 577, 529 | 485, 510, 527 |
| The writer's CPU for it, µs | 717, 719, 701 | 433, 480, 457 |
| Reads/s on 64 connections, thousands | 73, 69, 71 | **66, 64, 68** |
| Median of 5,000 reads/s beside 250,000 row changes/s, ms | 3.5, 3.6, 3.5 | 2.4, 2.4, 2.5 |
| Simulated round trip of 2 ms: mean read of 1 client; of 64, ms | 2.02; 3.03 | 2.01; 2.36 |
| Probe messages/s for those 64 | 3,000 (calculated) | 5,970 |

The guess that the hops inside the writer were most of a lone read was wrong: on one machine the rest is waking the nodes'
idle cores. Throughput there fell by 7%, perhaps because a probe now waits for the slowest of four and not the fourth of six;
the two builds also differed in other commits. On a real network the round trip decides, and the gain is the overlap.

## Rounds for ordinary applications

A withdrawal with a round trip for each statement (`withdrawals` in `scripts/bench applications`) ran at a third of
PostgreSQL's rate: each of its four statements waited 1.1 to 1.6 ms for a round. The variants are in commit 0ed8d1e, selected by
environment variables. An idle 32-core virtual machine, 12 nodes, pgbench for 2 s with the sums checked; transactions/s, as the
median (range) of three runs that alternated with 9943ee9.

| Variant | 8 clients | 32 clients | 256 clients | First `SELECT` at 32, ms |
|---|---|---|---|---|
| 9943ee9 | 1,230 (1,210 to 1,270) | 3,430 (3,410 to 3,530) | 16,800 (16,500 to 17,300) | 1.62 |
| A: probes every 50 µs or third of a round trip, also under write load | 1,420 (1,330 to 1,500) | 4,800 (4,760 to 4,800) | 20,500 (20,200 to 21,400) | 0.98 |
| B: A, on connections of their own, on one loop | 1,600 (1,570 to 1,640) | 5,620 (5,540 to 5,760) | 24,200 (23,900 to 24,200) | 0.76 |
| C: A, on connections of the requesting session's loop | 1,670 (1,610 to 1,680) | 5,500 (5,470 to 5,680) | 23,800 (22,600 to 23,900) | 0.75 |
| D: B, with `max_spin_duration` at 200 µs in every node and server | 2,370 (2,330 to 2,420) | 7,790 (7,260 to 7,890) | 26,900 (26,800 to 29,100) | 0.41 |
| PostgreSQL, four of six | 3,230 (3,180 to 3,300) | 10,100 (10,000 to 10,300) | 17,500 (17,000 to 18,500) | 0.22 |

The guess that removing the last thread handoff (C) would matter was wrong. Waking a sleeping core costs more than everything else
in a round, as D shows. C also needs six connections for each session loop, and lets one long statement delay everybody's round.

B was chosen. Its connections open only once probes are frequent, so a new writer's first read needs no handshake, which had ruled
them out before. D would make every loop poll under every load. Instead, only the loops on a probe's path poll longer, and only
while probes are under 1 ms apart. That can occupy the probe loop and one core on each of four nodes. Beyond a round trip of 1 ms,
probes under write load still do not overlap, because there the network is the scarce resource.

Two kinds of round are skipped, as they prove nothing new:

- Plain reads after the first at one REPEATABLE READ snapshot. Only their check of the catalog version needed a round. Errors and
  schema statements still take one, since a stale catalog could give a false "no such column".
- `INSERT ... VALUES ... RETURNING` in a transaction block. It also waited for the last commit to its leaf, which at the end of an
  ascending key is nearly always undurable. It now waits only for the schema and for the sequence's reservation.

`UPDATE ... RETURNING` of a row that the transaction has locked and read was considered, and keeps its round. A successor may have
changed that row since, so the reply would be a stale read under P4, even though the transaction can no longer commit.

With all of this, on the same kind of machine and by the same method. The skipped round of the `INSERT` saves 0.47 ms of each
transaction at 32 clients (0.16 ms, against 0.63 in D). The rule for REPEATABLE READ does not apply to this workload, and is unmeasured.

| Clients | 9943ee9 | Now | PostgreSQL | Ratio; target |
|---|---|---|---|---|
| 8 | 1,280 (1,270 to 1,310) | 2,480 (2,440 to 2,520) | 3,260 (3,230 to 3,280) | 0.76; 1 |
| 32 | 3,470 (3,440 to 3,530) | 8,300 (8,180 to 8,340) | 10,600 (9,810 to 10,600) | 0.78; 1 |
| 256 | 17,100 (16,200 to 17,100) | 30,600 (28,200 to 32,700) | 18,100 (17,200 to 18,200) | 1.69; 2 |
| The pipelined ledger, thousands of row changes/s | 1,005 (961 to 1,043) | 1,008 (986 to 1,063) | | |

All three targets are missed. At 8 clients, each of the three remaining rounds still adds about 0.2 ms, and `COMMIT` takes 1.8 ms against
PostgreSQL's 1.6. Untried: spreading a probe's four TLS writes over two loops, and answering probes off the nodes' main loops.

## Spreading a probe over several loops

The guess was that the four TLS writes, one after another on one loop, were most of a round. The variants are in commit dcb9447, with
`bench/variants.sh`. The same kind of machine and method; each figure is one run, in transactions/s.

| Variant | 8 clients | 32 clients | 256 clients | First `SELECT` at 32, ms |
|---|---|---|---|---|
| One loop, as now | 2,482; 2,408; 2,605 | 8,131; 8,557; 8,455 | 27,729; 30,527; 25,870 | 0.44; 0.43; 0.44 |
| E: each node's probes on the loop of its redo, which then polls | 2,594; 2,720; 2,836 | 8,734; 9,161; 9,101 | 25,598; 29,163; 28,578 | 0.43; 0.41; 0.40 |
| E, and the sealer polls | 2,634; 2,937 | 8,745; 9,544 | 23,173; 27,970 | 0.41; 0.39 |
| E, with probes at least 100 µs apart | 2,703 | 9,284 | 29,151 | 0.39 |
| E, with four batches in a round trip; with one | 2,895; 2,094 | 8,758; 7,348 | 22,014; 27,195 | 0.43; 0.53 |
| PostgreSQL | 3,118; 3,301; 3,212 | 9,944; 9,789; 10,059 | 17,430; 17,936; 17,909 | 0.22; 0.23; 0.22 |

The guess was wrong. E gains 5 to 13% at 8 and 32 clients, but at least as much from the commit, whose loops stay awake, as from the three rounds.
It reaches 0.85 and 0.91 of PostgreSQL. It is not adopted yet: it keeps up to four more cores polling, and what that costs a writer with eight
is unmeasured. On tmpfs, one loop did 4,212 and 14,609 transactions/s (one run), so the disk is 40% of a transaction. A batch can
need twelve synchronous writes on the one disk, where PostgreSQL needs six. Untried: starting the round when the request arrives, before it executes.

The other workloads of `scripts/bench applications` (one run of 2 s each, at e8c656c) have the same gap. The worst is sysbench, with 14 rounds in a
transaction. Its profile on the writer is flat: 43% kernel, 13% TLS, and no function of the executor above 1%.

| Times PostgreSQL | withdrawals | documents | queues | statements | sweeps | indexes | payments | orders | cards | sysbench |
|---|---|---|---|---|---|---|---|---|---|---|
| 32 clients; target 1 | 0.81 | 0.80 | 0.86 | 0.76 | 0.70 | 0.91 | 0.88 | 0.93 | 0.85 | 0.59 |
| Each side's best; target 2 | 2.09 | 2.46 | 2.31 | 2.05 | 2.07 | 2.30 | 1.74 | 2.16 | 2.08 | 0.87 |

That run's 2.09 for withdrawals is above the 1.4 to 1.7 of the three runs above, which used another table and machine. So the second row is not established.

[A later measurement of each stage](ordinary_applications.md) found more to gain in the commit than in the rounds.

## Detecting a dead writer

A needless failover costs more than a late one, so a replica needs two signs: the writer's address refuses it or holds
another process, and a read quorum of nodes has no append stream. A refusal alone could be one firewall rule.

- The first version took any broken connection for a refusal. Bursts of resets then caused a failover in 4 of 4 seeds.
- Four checks over 20 ms missed the exit in 1 of 12 kills, as the nodes' streams ended about 30 ms later. The next check
  came with the next poll of etcd, at 130 ms. There are now up to 16.
- A silent writer is replaced after 1.5 s instead of 2 s. Its empty commits, which tell replicas that it lives while etcd is
  down, began only when the lease had lapsed, which is now too late. They begin at half the lease.

## Wrong guesses

- A session's need for leadership was cleared only by a lease or a commit. Without leases, one read would have made every
  later `BEGIN` wait for a round. Taking the output barrier now clears it.
- libfaketime did not work at first. It deadlocks with mimalloc, which reads the clock inside `malloc`, and absolute
  `timerfd` deadlines never fired under it. The loops now arm relative ones.

## A switchover asks the successor first

The writer released its lease on any request. With a successor that was cut off from the nodes, or that saw too few verified
copies, nobody could then recover: the old writer's verification ends with its term. Four directed tests showed it.

| Option | Verdict |
|---|---|
| The command checks | It sees the nodes from the operator's host, not from the successor's |
| The writer asks the successor | It knows only the name, and the blocked writer's successor already asks through etcd |
| The successor accepts or refuses in etcd | Chosen. It adds one poll of etcd (100 ms), during which the writer still commits |

A fault between the acceptance and the claim still costs what a crash of the writer would.
