# Session loops and the kernel's scheduler

**Choice:** sessions with frequent transactions share as few threads as their load needs, a local cluster's processes
stay in one scheduling group, and no thread is pinned.

All figures are from `hexad bench` on the Zipf ledger with deletes, while five replicas serve 10,000 reads/s each, on a
32-core virtual machine that runs the whole cluster. Rates are row changes/s. "Toggled" means that one run switched a
setting every second or two, so both sides saw the same data and host. They guided the work, and are not headlines.

## Problem

At 750,000/s, p99 was near 30 ms and capacity near 800,000/s, with ten cores idle. The machine made 165,000 context
switches a second, and the writer's session threads waited in run queues for half as long as they ran. A scheduler trace
put the p99 of one wake-up at 1 to 1.6 ms, and a commit has about eight in sequence. This kernel also packs wake-ups onto
busy cores, which is the machine's setting and was left alone.

## One scheduling group: the largest gain

`hexad local up` started each process with `setsid`. With automatic grouping, Linux shares the processor equally among
sessions, so each of the writer's eight busy threads had an eighth of the weight of an etcd member's thread, and lost
nearly every preemption. The processes now get only their own process group. Three pairs of runs at 750,000/s, with each
second's p99 in ms:

| | A session each | One session |
|---|---|---|
| Zipf, tmpfs | 13.2; 12.8; 20.7 | 8.1; 6.7; 6.6 |
| Zipf, disk | 9.7; 17.0; 13.0; 9.9 | 9.0; 8.5; 8.3; 8.1 |
| Uniform, tmpfs | 5.7; 5.8; 5.9 | 8.6; 5.1; 5.0 |
| Seconds until a cold cluster had caught up, in those runs | 7; 7; 3 | 3; 4; 1 |

This matters only where processes share a machine. It also explains why pinning the writer's threads had helped
([commit path](commit_path.md)). Toggled afterwards, over six runs, pinning changed nothing, so it was removed. Commit
9dbee86 still has it.

## Fewer session threads

Each replica spread 10,000 reads/s over twelve threads, so every read woke a thread with a cold cache, and cost 75 µs.
Giving the replicas one thread each raised capacity from 728,000 to 973,000/s, in one pair on a busy machine. A fixed
small count would cripple a replica that is promoted, so `LoopBalancer` measures how busy the loops are, and moves
sessions between transactions.

| Toggled, on tmpfs, in one scheduling group | All threads | Balanced |
|---|---|---|
| Closed loop, thousands/s | 1,215; 1,203; 1,123 | 1,263; 1,216; 1,218 |
| Its p99, ms | 8.6; 9.2; 9.5 | 9.1; 8.2; 8.0 |
| Busy cores | 24.1; 23.9; 23.7 | 23.4; 22.8; 23.0 |
| Busy cores at 250,000/s | 17.3; 15.2; 15.4 | 14.3; 14.5; 14.6 |

So the first estimate was wrong: most of that 34% was the scheduling groups again, as 60 replica threads outweighed the
writer. By itself the balancer saves about one core, and gains about 3%.

- Running several loops on one thread would need no change to connections, but a fiber would resume on another thread,
  and compilers cache the addresses of thread-local variables across a call. A move ends the connection's fibers instead.
- A move waits for held output. On a slow network, pipelining clients moved 500 times a second in all, and their p99 was
  ten times the log's. A client whose transactions overlap now stays on its home loop.
- A transaction cannot move, so long ones that began together would share a core to their end. Only sessions with a
  history of frequent transactions leave their home loops.

## Prefetches that never ran

A replica's apply thread spent 30% of its time on one load of a hash bucket that had just been prefetched. The first
guess was too short a distance, and twelve times the distance changed nothing. The disassembly had no such prefetch: GCC
had found `PrefetchBucket` free of side effects and deleted its calls, in the writer's descents too. With `PrefetchLine`,
the five apply threads fell from 1.62 and 1.65 cores to 1.40 and 1.32 at 700,000/s, and `RunDescents` from 6.7% to 3.1%
of the writer.

## The generator

Starting operations at most every 400 µs, instead of on one timer each, saves about one core (toggled at 500 µs). The
delay counts in the latency. More important was that 512 connections with one transaction each cannot offer 750,000/s
once the mean latency passes 7.2 ms, so a slow second became a queue that took minutes to drain. On a host that was
withholding two cores, one transaction per connection fell 4 s behind, while 1,024 connections held the rate at a p99 of
40 ms. The suite's fixed-rate runs now allow four per connection.

### The number of connections

A packet costs about 20 µs at each end, with TLS and a cold cache, and 512 connections send one for each transaction.
Fewer connections carry several transactions in a packet. Each row is three alternated runs of 5 or 6 s at 750,000/s on
disk, in two series on different hosts. "Steal" is the cores that the host withheld, which confounds p99.

| Connections, depth and other flags | Busy cores | Median of each second's p99, in ms | Steal |
|---|---|---|---|
| 512 x 4 | 21.9; 21.1 | 23.7; 16.6 | 1.3; 1.4 |
| 512 x 4, uniform keys | 21.1 | 12.9 | 0.4 |
| 128 x 16 | 21.1 | 15.0 | 0.4 |
| 48 x 32 | 19.8 | 12.9 | 0.9 |
| 24 x 64 | 19.0 | 10.1 | 0.4 |
| 24 x 64, `--send-interval 700 --threads 4` | 17.8 | 10.2 | 0.6 |
| 12 x 128, `--threads 4 --read-connections 4` | 18.2 | 12.2 | 0.2 |
| 12 x 128, `--send-interval 700 --threads 4 --read-connections 2` | 18.0 | 8.9 | 0.4 |

This is a property of the client and no gain of the server, so `scripts/bench` keeps 512 connections as its default, and
has the last row as `--pool`. It keeps 16 read connections, since two fell behind on a busy host.

## Tried, with no gain

Each was toggled at 750,000/s.

| Change | Result |
|---|---|
| Batch interval of at most 1.5, 1 or 0.5 ms, instead of 2 | On disk, p50 fell by 0.3 ms and p99 rose by 2 to 5 ms: twelve WALs share one disk queue |
| Session threads that poll for 500 µs | Three more cores, and no lower p99 |
| No polling at all | 0.3 cores fewer, and a p99 lower by under 1 ms. Kept on, for a single client's latency |
| The shortest time slice for the writer's threads | No difference beyond the noise |
| `SCHED_IDLE`, or a 50 ms time slice, for the materializer and other background threads | Median p99 of 18 and 20 ms against 20, and 54 and 51 against 43 on a busier host |
| `SCHED_IDLE` for etcd too | 17 against 20, and 50 against 43 |
| A target utilization of 40% or 80% | The same |
| Replica frames every 4 or 5 ms, instead of 2 | The same |

## Open

- The host's own load decides the tail. In six runs of a minute, the time that the virtual cores waited for the host was
  1 to 110 s, and the typical second's p99 followed it from 10 ms to 25 ms or more.
- The nine etcd members use 0.9 to 1.3 cores even when idle, half of it in the kernel. The probable cause is the
  linearizable reads that servers and controllers make ten times a second, each of which involves all members. A longer
  period would lengthen a failover by as much, and was not tried.
- pgbench prepares each line of each script separately, about 250 statements per connection with `ledger.py`, and their
  plans miss the processor's cache. That is roughly a quarter of the writer's time there. Sharing equal plans [came later](cold_sessions.md).
