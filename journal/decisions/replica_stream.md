# The replica stream: direct or forwarded

The writer sends each byte of redo to six storage copies and to every replica. With five replicas that is eleven
copies. [docs/scale.md](../../docs/scale.md) describes the machines on which the figures below were measured: 12 storage
machines and an 8-core writer, over a tunnelled network.

## The problem

With five direct streams the writer reached 463,000 row changes/s while sending 310 MB/s. Opaque bytes on the same
streams (`bench/scale/fanout_roofline.cc`) were already queueing at 352 MB/s, and one machine could receive 281 MB/s. So
the writer's link was the limit. Stopping replicas gave an upper bound on any gain, in one 7 s run each:

| Replicas | Row changes/s |
|---|---|
| 5 | 463,000 |
| 3 | 449,000 |
| 0 | 561,000 |

The run with three replicas suggested that a forwarder would gain nothing. It was noise: these machines vary by 20% from
minute to minute, which only alternating runs showed.

## Options

| Option | Copies sent | Assessment |
|---|---|---|
| Direct | 11 | Built. `relays_redo = false` |
| One forwarder per site | 9 | The first default, in commit 37aceda |
| One forwarder for all sites | 7 | The default: see [the tree](#one-stream-a-tree-that-the-writer-controls). At first rejected, as one slow replica would delay all five |
| Storage nodes feed the replicas | 6 | Not built: a replica would have to merge up to 600 streams |

In the forwarded design every replica still attaches to the writer and reports to it. So the leadership check that keeps a
replica from moving backward, and the minimum read point, are unchanged. Only the frames take another path. They hold
only durable redo, and the replica checks that their records lead exactly from its position to the next, so a forwarder can
delay a replica but cannot give it a wrong state. If the forwarder failed or was silent for 1.5 s, the replica attached
directly, and resumed from the writer's backlog with its cache.

## Results

Closed loop, 128 connections with 32 transactions each, 8 s runs in this order:

| Pair | Forwarded | Direct | Gain |
|---|---|---|---|
| 1 | 416,000 | 409,000 | 2% |
| 2 | 471,000 | 374,000 | 26% |
| 3 | 337,000 | 305,000 | 10% |

The bound is 11/9, or 22%. The writer used 6.6 to 7.6 µs of CPU per row change with forwarders, and 7.3 to 7.6 without.
The forwarder also halves the replicas' traffic between sites.

The cost is a second hop for two of the five replicas, and up to 64 MiB of backlog on each forwarder. The added lag was not
measured on separate machines.

## What went wrong

The first version let any replica forward. After both replicas of a site restarted, the writer still had their previous
streams, and named each as the other's forwarder. They sent each other heartbeats and never advanced. The simulator found
it in one seed of 900. Then only a replica that followed the writer directly forwarded.

## One stream: a tree that the writer controls

Reusing that fallback for a single forwarder would not do. At 750,000 row changes/s the writer's backlog holds under 1 s,
so after 1.5 s of silence every replica would have lost its cache. And a forwarder that is slow but not silent was never left.

Only the writer knows both what is durable and where each replica is. So it now names each replica's source, on the stream
that is already open, and changes it without an attachment. It can send frames on that stream at once, with no handshake.
Its plan has no cycle, so the check above is gone. A forwarder sends a frame before it applies it, and does not pace it again.

| Rule for changing the tree | Why it was rejected or chosen (by reasoning, and each is a test) |
|---|---|
| Feed every lagging replica directly | If the writer's link or all replicas' CPU is the cause, one stream becomes five |
| Replace a lagging root after a fixed time | A transaction or a frame that takes longer than that never arrives |
| Act only for a replica that is idle and behind in two reports. Replace its topmost lagging ancestor, or else feed it directly. Double the time for each change that did not help | Chosen |

In the simulator, with five replicas, the writer sends replicas one copy's bytes, and no other replica lags by 350 ms or attaches again when
the root is killed, paused, powered off or slow, or when all three forwarders stall together. The cost is a third hop for two
replicas, and 25 reports a second from an idle replica instead of 5.

On an idle machine at 750,000 row changes/s, the writer sent 7.00 copies. With the machine overloaded, the first version sent
up to 8.9, as every replica stalled now and then. A source that delivers anything now gets three times the lag, and the
doubling persists for 1.5 s. With 7 to 20 of 32 cores withheld, six runs each then gave 7.00 to 7.39 instead of 7.00 to 7.75.

## Two replicas that blamed each other

One seed in 100,100 left two replicas of a site behind their source's backlog for good. The leaf's starvation was noticed first, so
its forwarder was blamed, and the exchange of their roles reset both timers. A forwarder that is starved itself now counts as
a failure of its own link, which sends it to the writer.
