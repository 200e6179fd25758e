# Append relays

## Problem

Under load, a batch has a chunk for nearly every node. With 600 storage machines, the writer's machine could send about
14,000 messages/s, so one batch took 40 ms whatever its size. The peak was 179,000 row changes/s, against 765,000 with
12 nodes, and p99 at 100,000/s was 287 ms. [Longer batches](scale.md#batch-pacing) only exchanged queueing for waiting.

## Design

From 100 nodes on, one node of each of 36 groups forwards the append streams of its group (6af7480). It forwards bytes
only, so acknowledgements, fencing and every invariant are as before. Placement keeps a segment's copies in different
groups, so that a stalled relay delays one copy. [docs/protocol.md](../../docs/protocol.md#relays) has the failure cases.

## First measurements

600 storage processes on 60 machines of two cores, one run each:

| Load | Result |
|---|---|
| 100,000 row changes/s on 24 connections | The writer sent 73,000 append frames/s in 12,000 packets/s. The log's p99 was 44 to 61 ms, but the clients' was 575 ms |
| 313,000 row changes/s | The log's p99 was 306 to 350 ms. The network threads used 1.3 cores; `memmove` and `DurabilityTracker` led the profile |

The 575 ms were not the relays' fault. Moving a session to another loop waits for its held output, which takes a whole
commit on this network, and pipelining sessions moved 32,000 times in a minute. They no longer move (656b210).

## Result

These are the figures on 6b0815d: a peak of 575,000 row changes/s, and a p99 of 73 to 97 ms
at 100,000/s. They are not the relays' gain alone. The earlier figures came from 600 machines and these from 60, and the
load generator and the server changed too. No alternating comparison with `min_relayed_node_count` has been recorded.

The cost is CPU. Each node still gets a frame and sends a reply for each batch, and batches are five times as frequent,
so the writer needs 23 µs per row change at 100,000/s, against 16 with 12 nodes. Without relays, both were 14.
