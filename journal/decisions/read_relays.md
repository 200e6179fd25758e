# Read relays on each host, and reads from all sites

## Problem

At 600 nodes on 60 two-core machines, 83463237 did 202,000 row changes/s of the large ledger. A transaction of 105 ms waited 69 for its slowest read.

| Hop | Measured on separate machines |
|---|---|
| Waiting for the batch | 6 ms. It left every 8 ms, because each of its 200 requests counted as a message |
| The writer | 27,000 requests a second, each an RPC with its own stream, fibers and timer inside the relay's connection: 0.5 cores. Building the batches took 0.37 of one thread, a third of it in the tail index |
| The relay | A group was a hash of names, so 95% of its requests crossed the network again: four passes through the tunnel |
| The node | About 350 µs of CPU for a request, mostly the kernel, TLS and wake-ups. Only the writer's site served reads. Its machines were half busy, and the other sites' 80% idle |
| The slowest | A tenth of the machines had 35 to 60% of their time stolen, and nearly every transaction read from one |

A request took 19 ms on average. The least is one round trip of 2 ms, and 2 ms in which two cores wake ten nodes.

## Changes

| Change | Its own gain |
|---|---|
| The relay makes the calls and merges the replies; a host's nodes are one group; each batch goes to one site, and the sites take turns (86488fec) | Separate machines, one run each, with a larger cache and without a profile-guided build: 239,000 row changes/s against 202,000; the slowest read 54 ms against 69; a request 15 ms against 19. The three were not measured apart |
| A site gets a batch only every two of its delays | In the model below: 13.5 and 16.4 ms, against 14.2 and 18.4 |
| The quicker of a site's two copies, from a margin of an eighth, over 2 s | In the model: 11.9 and 14.2 ms against 13.5 and 16.4, with a margin of 15% over 0.5 s |
| A node that is silent for 1.5 median latencies is avoided at once | In the model: 13.0 and 15.6 ms against 13.5 and 16.4, at 1.3 latencies. The last three together: 11.2 and 12.9 |
| The readable LSN waits for a write quorum, for up to two frame intervals | Calculated: when every segment has a batch in two sites, a tenth of the nodes still lack it, and at the quorum a fiftieth. 86488fec had 1.5 to 2.2% of its reads refused, so a quarter of the transactions needed a second round. One machine has too short a frame interval to show this |
| A version takes about 14 bytes of a request instead of 31 | Calculated |
| The tail index chains records by hash, and drops them without a visit; one lock for a batch's positions; no sort; results reach a session loop as one task for each turn | Not separated: see the table below |

**The model** is `SlowNodesTest` with 600 nodes on 60 hosts, a queue for each host's CPU, and hosts that lose 2 to 55% of their time in pauses of up to 6 or 25 ms, an eighth of them five times as long.
Its figures are a transaction's mean wait for 16 reads with the short and the long pauses, from one seed. Without pauses it is 8.0 ms.

**On one shared machine** at a load average of 130 to 250: 120 nodes on 12 loopback addresses, tmpfs, three alternating runs, in µs of the writer for each read. The machine allowed only 6,000 to 24,000 reads a second,
so costs for each batch dominate, and the figures say little about the cost for each further read.

| | 83463237 | ca5661bb |
|---|---|---|
| Read loops | 8.2, 4.4, 5.5 | 5.3, 3.1, 3.3 |
| The thread that builds batches | 3.2, 1.4, 2.0 | 2.0, 1.3, 1.5 |
| Sessions, which did not change | 19.7, 9.7, 12.9 | 14.2, 9.8, 10.6 |

On that machine a lone connection's median transaction took 7.7, 6.1 and 4.0 ms with d2bea97e, alternating with 14.8, 8.3 and 5.8 for 83463237. That includes other changes, and the machine grew quieter, so it shows only that it is no slower.
A verified run at 8,000 row changes/s with a site paused and two nodes stalled in turn had no refusal, and a longest pause of 61 ms.

## Choices

- **One site for a batch, not the best of six copies for a read.** That would triple the requests and the messages. Taking turns divides the machines' load by three with the same number of both. Each site then caches every page that is read, as the own site did.
- **Replies wait for each other.** A transaction waits for its slowest read anyway, so an early reply gains nothing and costs the writer a packet. They wait for half of the median latency, and at most 3 ms.
- **The relay calls itself through the loopback.** A direct call would save a tenth of its sends, and need a second path.

## What failed

| Attempt | Result |
|---|---|
| Avoiding every node that is 20% slower than the median | In the model, 12.6 and 16.3 ms against 13.5 and 16.4, and a worse p99 with long pauses. Reads spill into the other sites, which widens the batch and lengthens its interval |
| Weighting the part of a delay above the median five times | No gain beyond averaging for longer |
| A budget of hedges of 10% | 12.7 and 14.6 ms, for up to 1.06 requests a read. The choice of the quicker copy gains more, within 1.03 |
| Holding the few reads whose copies in the batch's site are both avoided for the next batch, and probing only in that site | Up to 12% fewer messages, and no shorter wait. Not kept |
| Building batches of up to 63 misses on a lightly loaded node's main loop | It saves two thread switches, but that loop wakes for each completion. The nodes switched 4.4 to 8.6 times for each request, against 3.6 to 10.8. Not kept |

## What stands in the way

At 600 nodes, 88321041 with these and the other changes of that day did 335,000 row changes/s with 14% of the writer's time stolen, and 181,000 with more.
The writer's machine is the limit. For each row change its sessions took 7.8 µs, the read loops 1.2, the thread that builds batches 1.1, and the tunnel 3.8. A node still pays a wake-up for each request, and a batch reaches 200 nodes whatever the rate.

At a load average near 300, the promise check under ThreadSanitizer counted 1.26 and then 1.31 requests for each read, against its limit of 1.25. On a less busy machine it had 1.09 and 1.12. By reading, the cause is the hedge after 120 ms,
which had no budget, and so doubled the reads of every long pause. It now has one of 8% of the reads. The runs at 600 nodes precede that; without faults they repeated under 3%.
The first of those checks also saw 46 page reads during updates of cached pages, which is unexplained.
