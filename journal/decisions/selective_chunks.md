# The writer builds and resends only the chunks that a node needs

**Problem.** On separate machines with 600 nodes, a site's return cost 20 s at 440,000 to 620,000 row changes/s instead of 800,000, and pauses of 316 and 200 ms. The writer's samples, two seconds each:

| | Distribution thread, cores | Data streams' threads | Sent, MB/s | Until VDL, p50 |
|---|---|---|---|---|
| Healthy | 0.01 | 0.21 | 215 to 315 | 0.4 s |
| A site down | 0.01 | 0.15 | 180 to 250 | 0.4 s |
| The first 8 s of its return | 0.13 to 0.25 | 0.24 to 0.72 | 260 to 350 | 0.5 to 1.6 s |
| The next 12 s | 0.01 to 0.08 | 0.34 to 0.81 | 230 to 310 | 0.4 to 1 s |

So a site that is down costs the writer nothing: the closed loop did 760,000 to 830,000/s, as when healthy. Its return does. The causes are from reading the source, since no profile covered that time.

| Cause | Change |
|---|---|
| One node without a distributor made the writer build all 4,000 chunks of each batch. So did any batch that was incomplete after 0.5 s, which is every batch during a stall in an outage | It builds the requested chunks alone, if they are at most a quarter, and at most four times for a batch. That needs only the decoding |
| Any resend first built every pending batch, on a network thread | It lists the missing chunks under the lock, and builds those outside it |
| A returned copy has the pending chunks after a hole, and so counted as lagging. It got them again every 200 ms | A copy behind PGCL gets them again only every 1.5 s. That remains necessary, since a copy may not know of its hole |
| During a stall, each reconnection scanned up to 800,000 chunks, and sent the node all of its own | After 0.5 s a batch is narrowed to the chunks that lack a quorum. The node fetches the others from its peers |

| Option | Verdict |
|---|---|
| Never resend an old chunk | Rejected: the stalled node has no hole, and would need peers' connections before VDL can move. That takes about 3 s of the 1 GiB |
| Build nothing in advance | Rejected: 200 returning nodes would decode 10 s of log in one turn of a network thread |
| Send nothing to a returning site until its nodes have subscribed | Not built. It would save up to 150 bytes for each row change for 6 s, but a new writer's nodes look the same, and there commits need the chunks |

**Result.** With these changes and others (371cd54), the same cluster held 750,000 row changes/s for five minutes, with a site down for 255 s, stalls, and the site's return. No write was refused, and the longest pause was 78 ms.
The changes' own gains were not measured separately.

**What remains.** In 77 healthy seconds under load, a distributor lagged three times, and the writer took over for about 2 s each: 350 to 420 bytes sent for each row change instead of 190, and 0.3 to 1 core more.
A longer `max_distribution_lag` might avoid that, and was not tried.

## After a failover

An inherited batch goes only to the copies that have not acknowledged it. A batch also completes before the last third of the streams has connected, which left those nodes with holes.
`NodesDoNotAskEachOtherForTheChunksThatASuccessorDistributes` showed that once an unrelated change had shifted its timing. A successor now keeps up to 64 MiB of complete batches for 1.5 s.
