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
