# Placing and replacing the log segment's voters

## The problem

The [log segment](../../docs/log_segment.md) has nine voters on nodes of their own. Servers, storage nodes and controllers must all
follow its membership, although its id, 2^32 - 1, fits none of their tables by segment. It exists before any epoch uses it, and must be
removable, although an incremental read of etcd cannot observe a deletion.

## Options

| Question | Choice | Rejected |
|---|---|---|
| Where its membership is | Under the ordinary key of its id, last in every scan. A view of the volume moves it to a field of its own | A key of its own: the change markers, the nodes' index, the history that detects an old etcd, and the check before a node's removal would each need a second case |
| What a log node is | A storage node with a flag in its record, which cannot change while the node is registered | A new kind of process: certificates, units and every command for nodes would be repeated |
| Who plans it | A planner of 170 lines that shares steps 2 to 5 of a change | The data planner, of 540 lines. Its rules are about disk space, long transfers and extra voters, and a log copy fills in the time that VDL lags |
| A log segment that no epoch uses | Voters are replaced in one step, without a quorum | Ordinary changes: no writer verifies those copies, so they would need eight of nine replies, and four lost disks would block the log segment for good, although it holds nothing |
| Its end | Every voter's node is draining. The next epoch opens without it, and the controller then stores a membership without voters | A switch in the volume record, which only servers may write |
| A dead voter without a fourth log node | It stays | Borrowing a data node, whose disk is busy with pages when commits depend on it |

The one-step change is safe because it compares the volume record, and is made only while the newest epoch is open and its cut has no
log segment. A recovery changes that record before it reads the membership. Creation follows the same rule, so an etcd that has lost the
membership of a log segment in use never gets an empty one.

## What failed

The first version replaced a voter without delay once the log segment had no write quorum, as for a data segment. Its test could not
pass. With three voters in a site and two votes, every set of live voters with fewer than four votes leaves four votes among the others,
so the read quorum is lost together with the write quorum, and nothing can be repaired. A data segment with three copies still can be.
The delay therefore ends earlier: once fewer than six voters are live.

## Data segments in an outage

With the log segment, a stalled data node delays only VDL, by at most 16 s. So data segments get no log-only voters, and a silent copy
is replaced 12 s after the controller has noticed it, which is at most 14.5 s into the stall. Without that delay, each stall of a few
seconds during an outage started the repair of all of the node's copies.

## When to have log nodes

From 30 data nodes on. The first choice was 60, from the prototype on tmpfs. [On a disk](../../docs/scale.md#when-log-nodes-pay), the log segment has
the lower median latency at 12, 30 and 60 nodes, and the capacities cross between 12 and 30. At 12, nine more nodes would buy about a millisecond.
Each cell is from one cluster, and all nodes shared one virtual disk, which favours the path with fewer syncs.
