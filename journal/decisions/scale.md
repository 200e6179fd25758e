# From 12 to 600 storage nodes

[docs/scale.md](../../docs/scale.md) has the machines and the current figures. This entry has what broke on the way.
"Packed" means 600 storage processes on 60 machines of two cores. Each figure is one run, unless it says otherwise.

## Batch pacing

Under load, a batch has a chunk for nearly every node, so it costs N messages. The sealer waited for a quarter of the
commit latency, at most 1 ms, and at least 8 µs per node. That allows 125,000 messages/s, and the writer's machine could
send about 20,000. The rest queued in the network. At 100,000 row changes/s:

| Nodes | Wait between batches | Messages/s | p50 | p99 |
|---|---|---|---|---|
| 60 | A quarter of the latency, at most 1 ms | 23,600 | 38 ms | 88 ms |
| 60 | A third, at most 150 µs per node | 10,000 | 25 ms | 60 ms |
| 600, packed | A quarter, at most 150 µs per node | 32,600 | 148 ms | 476 ms |
| 600, packed | Half, at most 150 µs per node | 21,900 | 48 ms | 112 ms |
| 600 machines | Half, at most 80 µs per node | 13,600 | Overloaded at 84,000/s | |
| 600 machines | Half, at most 200 µs per node (chosen) | 14,100 | 75 ms | 287 ms |

The last run also had twice the connections of the one before it, so the limit's own gain is not isolated.

The measured latency includes the wait for the seal, so half of it keeps one batch in flight, and a quarter keeps three.
On a saturated link each further batch only adds its own sending time. Below 24 nodes the old rule stays. A larger fixed
`message_interval` was rejected, because it would delay commits on a fast network too.

No pacing rule helps while a batch costs 600 messages, so [relays](append_relays.md) came next. A narrower stripe was
not tried.

## Latency on 12 machines

The 8-core writer, at 250,000 row changes/s, in runs of 8 or 9 s around commit dda95e5. A user-space tunnel carries
all traffic, and its busiest thread used 0.75 to 0.83 of a core at 35,000 packets/s each way. Only 5,400 of the packets
that the writer sent were append messages; most others were replies to clients. Under that load, `select 1` took 3 to
7 ms at p50 and 9 to 27 ms at p99, so the client's round trip is about a third of a commit.

| Tried | p50 and p99, in ms | Conclusion |
|---|---|---|
| 128 connections, 32 transactions deep | 20 and 47 | |
| 12 connections, 512 deep | 16 and 44 | |
| 6 connections, 1,024 deep | 15 and 28 | Fewer connections need fewer packets |
| Reno instead of BBR, at 128 and at 12 connections | 25 and 61; 19 and 42 | No gain |
| Default scheduling of the session threads (two runs) | 13 and 26; 17 and 45 | The spread between equal runs hides any effect |
| A time slice of 20 ms for them (two runs) | 16 and 46; 19 and 41 | No gain |
| `SCHED_IDLE` for them | 17 and 40 | The network threads' run-queue wait fell from 0.3 to 0.12 s/s, and latency did not |

The floor's p99 at 16 MB/s per copy was 10 to 18 ms in four runs, and about 160 ms in two others. At 49 MB/s it was 19
to 39 ms, and at 65 MB/s the floor was overloaded. A test of longer batch intervals was void, because the writer had
moved to a smaller machine.

## 750,000 row changes/s on 12 machines

Runs of 9 to 16 s with deletes, around commit 5826ba2. The rate was held, with a p99 of 240 to 970 ms, and two things
were wasting the writer's link.

- **A packet for each transaction.** libpq 15 flushes at every pipeline sync, so the writer's machine received 54,000 to
  65,000 packets/s. Nagle's algorithm cut that to 9,500, and p99 to 151 ms, but it costs a round trip: at 250,000/s, p50
  rose from 10 to 14 ms. `hexad bench --send-interval` corks the sockets instead, and bounds the delay. With 2 ms, p99
  was 196 ms in a run that was still draining its start; with 4 ms, 302 ms. The peak was 881,000/s, against 697,000
  without it, though with other connection counts.
- **Five replica streams instead of three.** Loading the tables dropped a site's relay, its other replica attached
  directly, and nothing ever undid that. At 250,000/s the writer's machine sent 188 MB/s, and 151 after those replicas
  had been restarted. A replica now returns to its relay (03b306c).

Giving the tunnel priority, with `nice 10` for the server, changed nothing in five alternating periods of 10 s.

What remains is the link itself. Its queue raises the round trip from 3 ms to between 20 and 55 ms. BBR keeps a window
of about 20 segments of 60 kB, which then allows 26 MB/s on one connection. A storage node's stream needs 16 MB/s and a
replica's 32, so the replicas fall behind first. Each that falls 64 MiB behind loses its cache. A larger backlog would
only postpone that; two connections for each replica might avoid it, and were not tried.

## TLS handshakes

A handshake costs each side a few milliseconds, and every connection attempt had a timeout and a retry. With enough
attempts at once, all of them time out and none completes. That happened in two places, and delayed a third. The
simulator has no handshake cost, so it showed none of them.

| Where | Symptom | Change | After |
|---|---|---|---|
| Gossip, when 16,000 log-only voters join (packed) | Each new copy asked nine peers. 56% of the CPU went to libcrypto. After 20 s only 122 of 400 nodes answered the controller, which began 2,780 repairs. It had not recovered after a minute | At most 3 attempts per site and node. Log-only learners are not asked. A log-only copy is trimmed every 16 s, not every second | Done 28 s after the cut |
| Recovery on a 2-core replica | 3.5 s, nearly all in connecting | Every server keeps a connection to every node | 0.12 s |
| The new writer's append streams | All 600 timed out together. The replicas, now connected, saw that they could do better, and took over from each other every 4 s, eight times | At most 32 attempts per site | One failover; writes resume after 3.5 s |

The limits are per site, because attempts to reach a dead site hold their units for a whole timeout. The three gossip
changes were made together, and not measured apart. The remaining 3.5 s would go if replicas also opened the append
connections in advance.

While the log-only voters joined, the packed nodes paused commits for up to 1.7 s, and separate machines for 0.23 s.

When a partition took several seconds to reach all of a site's nodes, the controller began about 500 repairs before it
saw that the whole site was down. It abandoned them within 3 s. Since 6af7480, a segment that has lost both
copies in one site waits while further nodes of that site fail.

## A site down under load

With 600 packed nodes at 100,000 row changes/s, the log-only voters never finished joining. It had worked at 20,000/s.
Commit b433360 removed two causes, which were not measured apart:

- After each round of changes, 400 nodes each reread 100 memberships, which overloaded etcd. The controller now attaches
  each node's memberships to its poll.
- While commits were stuck, the writer visited every pending chunk once for each node, and held its lock for about a
  second. It now does so only for the nodes that lag.

Both fixes held at 50,000 row changes/s (6b0815d): the voters had joined 33 s after the cut. But from 10 s until then
the writer saw nodes and relays time out, up to 29 nodes in a second, and it refused writes for most of that time. The
storage machines are presumably saturated by the new copies' handshakes; I took no profile. Pacing the joins would trade
this pause against a longer exposure to stalls, and was not tried.

## Hedged etcd requests

With three etcd members and a controller on each 3-core machine, the first start of 600 nodes took 95 s. I suspected the
nodes' registrations, and was about to add backoff there, but all 600 had registered within 16 s. etcd's slow requests
were nearly all reads that begin with the volume record, as the servers' and controllers' scans of 4,000 memberships do.
Such a scan outlasts the hedge delay of 250 ms on a healthy member, so each went to several members, which made all of
them slower. The controller's batches of 256 memberships were duplicated too, and lost the comparison to their own
duplicates.

An expensive request now starts at a member that has just answered, and is hedged after 3 s (5ede107). The first start
then took 42 s. That is one run of each. The servers still logged timeouts, so etcd remains the bottleneck.

In the slow start, a 3-core replica became the first writer, because the preferred server's 20 s had been counted from
before the volume existed (fixed in 39d3ce7). That writer peaked at 213,000 row changes/s, with a p99 of 129 and 145 ms
at 100,000/s.

## Idle cost

The periodic comparison takes another peer each second. With 200 peers, the connection had always been closed by the
time that its turn came again, so an idle node made two handshakes a second and held about 270 sockets. After a pass
that finds nothing, comparisons are now ten times rarer.

| | CPU | Resident | Sockets |
|---|---|---|---|
| Before (six nodes, just after load) | 1.2 to 2.6% | 53 to 57 MB | 260 to 275 |
| After (ten nodes, a minute after load) | 0.3 to 0.9% | 44 to 63 MB | 39 to 75 |

The remaining wakeups are the writer's heartbeat (5/s), three controllers' polls (6/s, each with a thread handoff for
`statvfs`), maintenance (10/s) and the scrubber. Releasing OpenSSL's buffers on idle connections had no visible effect
on resident memory.

## Two timing bugs

The extra requests changed the simulator's random draws, and two scripted tests began to fail. Both causes were in the
system, and neither depends on the node count.

- One lost etcd request kept a restarted server from following the writer for 5 s. The timeout now starts at 0.5 s, and
  doubles.
- A jump of the minimum read point overloaded a node for a few milliseconds, in which it discarded chunks. With a site
  down, commits then waited 235 ms for the resend. A frame now waits for up to `max_acknowledgement_delay` first.

## Open

After the last of four power losses, throughput stayed at 2,000 to 9,000 row changes/s for the run's remaining 15 s,
where the first three had recovered in about 10 s. The cause was not found. That build did not yet prefetch the pages of
pipelined transactions, and the test was not repeated with a cold cache afterwards.

One failover run at 600 nodes failed its verification, with 19,521 violations. Those listed were entries that it had
never sent: a second load generator had still been writing to the same tables. The failover runs before and after it,
with one generator, were verified.
