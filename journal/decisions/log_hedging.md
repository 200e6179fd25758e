# Hedging the forwarded log

**Choice:** the writer sends a log batch to a subscriber only if that node answers it and still lacks the batch, only to as many as the quorum needs, and only while the source is stalled.

## Problem

With a site down, 750,000 row changes/s [fell 2 s behind](where_the_time_goes.md#the-writers-link-09a20cf6-then-371cd54a) while the writer's host withheld a quarter of its time.
[Single seconds](replica_prefetch.md#results) had shown 300 to 430 bytes for each row change instead of 207, on a link that carries about 400 at that rate.

[The first rules](log_forwarding.md) took every pause of 20 ms for a stalled source, and then sent to both of its subscribers for 200 ms, starting with everything unacknowledged. They could not tell
a paused source from a paused subscriber, a paused writer or a queue on the writer's link. In the last case the remedy is the cause: further copies lengthen the pauses, and from 100 ms all nine nodes were fed.

## Measurements

`LogContentionTest`, in virtual time, at a hundredth of the bytes. The round trip is 2 ms, the clients are those of 4,096 connections, and the writer's link carries 4.5 copies of the log. A paused host loses
a quarter of its time, for up to 40 ms (log nodes) or 50 ms (the writer). Each cell has two seeds of 10 s. None of this has run on separate machines yet.

| Paused hosts | Site down | Before: p99, ms | Copies sent | After: p99, ms | Copies sent |
|---|---|---|---|---|---|
| None | No | 4; 4 | 3.1 | 4; 4 | 3.1 |
| The writer | No | 1,494; 452 | 4.9; 3.9 | 62; 69 | 3.1 |
| The log nodes | No | 16,292; 13,253 | 12.1; 10.6 | 25; 41 | 3.5; 3.4 |
| All | No | 13,102; 2,041 | 10.6; 5.4 | 72; 84 | 3.3 |
| All, and one log node is stopped | No | 5,143; 4,783 | 6.8; 6.6 | 107; 162 | 3.6; 3.7 |
| None | Yes | 5; 5 | 2.1 | 5; 5 | 2.1 |
| The writer | Yes | 148; 125 | 2.9; 2.6 | 58; 55 | 2.1 |
| The log nodes | Yes | 336; 494 | 4.5; 4.6 | 39; 39 | 2.8 |
| All | Yes | 930; 979 | 4.6 | 66; 78 | 2.6 |
| All, and one log node is stopped | Yes | 570; 783 | 4.4; 4.7 | 90; 85 | 2.6; 2.5 |

So the collapse was not special to an outage. **Cost:** on an unlimited link, the old rules' lasting copies hid some pauses. With a site down and all hosts paused, the median was 9 ms and the p99 57 to 67; they are now 11 and 70.

Real processes show both effects. They ran on a shared machine at a load average of 160 to 210, over loopback, which has no limit: a site down, the same pauses by SIGSTOP, and 20,000 row changes/s
on 128 connections, which a mean latency of 67 ms saturates. Six alternating runs of 12 s, all verified:

| | The writer's log bytes for each row change | p50, ms | p99, ms |
|---|---|---|---|
| Before | 264 to 286 | 8, 10, 7, 6, 17, 17 | 67, 96, 75, 61, 89, 88 |
| After | 142 to 155 | 12, 51, 8, 6, 16, 53 | 108, 327, 70, 82, 104, 261 |

So where the link has room and every wake-up is slow, the tail is longer. The two heartbeats, which need the writer and the subscriber to run, are the probable cause. The two worst runs were not diagnosed.

## The rules

They were measured together.

| Rule | Reason |
|---|---|
| A subscriber must answer two heartbeats in sequence | The heartbeat crosses the same link, and a paused node or writer delays it too. One answer is not enough: a node that resumes may read it before its subscription. Two round trips also exceed a forwarded batch's path, at any distance |
| Commits must have paused for twice the usual time between batches | On a link that shares its bandwidth fairly, a heartbeat overtakes a large batch |
| Only the quorum's missing votes are hedged | With three sites, one of two stalled sources suffices |
| A hedge ends when the subscription delivers again, within 20 ms of the hedge or on a congested link | The extra bytes are then proportional to the stalled time. On a full link a resumed source never catches up with the hedge |
| A source that is 150 ms behind is replaced within its term | That bounds the backlog which it forwards when it resumes |
| A new subscription replaces the writer's sending once it is confirmed | It took 200 ms, for each replacement of a slow source |
| A frame to a log node has a quarter of a full batch's bytes, or one batch | A source forwards only whole frames, and 1 MiB takes 10 ms on a third of the link |

No quorum rule changes. All of this decides only who sends a batch: a log node accepts it from either sender in the writer's epoch (I8), and acknowledges what it has synced (I3).

| Rejected | Why |
|---|---|
| A hedge that lasts its 200 ms while at most four nodes get a copy and commits are quick | Built, and simulated with a site down and all hosts paused. The p99 fell from 70 to 61 ms on an unlimited link, but rose from 66 and 78 to 83 and 82 on the limited one, with 2.9 copies |
| Two sources in each site during an outage | The third node still depends on one of them. It would have to subscribe to both, which doubles its traffic all the time |
| Subscriptions to the other site's source too | Each source would send four copies, about 200 MB/s |
| A budget of hedged bytes | A broken path between log nodes needs six copies for as long as it lasts, and the rules above stay below three without one |

**What remains.** With six data nodes, VDL can pass a log node that is 50 ms behind. It then trims past batches that it never received, and its data nodes return to the writer for 1.5 s. With 600, VDL is over 200 ms old.
