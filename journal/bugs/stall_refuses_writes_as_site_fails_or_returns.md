# Stalled nodes refused or paused writes during a site outage, despite the log segment

**Found by** 600 nodes on separate machines at 250,000 row changes/s, with site c cut off for a minute and one node always stalled, and by the simulated
scenario written for it. There were three causes.

## A site does not return at once

**Symptom.** When the first nodes of site c answered again, 39 segments refused writes for 2.7 s.

**Cause.** A stalled copy was tolerated only while *no* node of some site answered. Most segments had not yet regained a copy there. The start of an outage has
the same gap, since a site's nodes are found silent up to a heartbeat apart.

| Option | Consequence |
|---|---|
| A site is down for a segment whenever that segment's two copies there are missing | No state. But three unreachable copies would refuse writes after 30 s instead of 1.5 s, also without an outage |
| A site is down while half of its nodes are missing | At that point a quarter of the segments have no copy there, and a node has 40 segments |
| `OutageHistory` (chosen): the first option, but only for 0.6 s after a copy fails, and from an outage until a copy returns | Two failed copies in one site beside a stalled one refuse writes up to 0.6 s later |

## Resending blocked the writer's network loops

**Symptom.** Eight seconds into a stall, over 100 healthy nodes timed out within the same millisecond, and writes were refused for 1.4 s.

**Cause,** from the log and the source; not reproduced. Every 200 ms, `ResendIfStuck` lists the nodes that lack a pending chunk. Between a distribution batch's entry
into the tracker and its arrival in the queues, that is every node, and all of them are idle. Each then scanned all pending chunks, 640,000 after 8 s, with a cache miss for each.

**Fix.** Only chunks that are older than a heartbeat make a node lagging. The scan, which a reconnection still needs, reads a table of the node's own SCLs.

## Consecutive stalls add up

**Symptom.** In the simulator, stalls of 10 s on two copies of one segment paused commits for 2 s.

**Cause.** The second node's stream ended before the first had caught up, which discards its acknowledgements (I6). So VDL stood still for 18 s, and writes waited from 16 s on.

**Fix.** That limit is 30 s, like the tolerated silence. The limit of 1 GiB is unchanged.

**Tests.** `OutagePauseTest`, and `DurabilityTrackerTest.RecentBatchMakesNoNodeLagging`.
