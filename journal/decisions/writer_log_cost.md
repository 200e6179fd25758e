# What is left of the writer's log cost, and of a failover's tail

**Question.** With the large ledger at 600 nodes, the writer's machine is the limit. The log's and the data streams' threads take 2.5 µs for each row change, and send 260 to 450 bytes of log and 90 to 140 to a replica.
What can go? And what keeps p99 high after a node's or the writer's loss?

## Bytes and threads

[The replica's bytes went](replica_prefetch.md): prefetching now starts at a rate that this ledger reaches. Nothing else was changed.

These are 4.5 MB of that ledger's log, from a log node's WAL in a local cluster:

| Records | Share of the bytes | LZ4 saves | zlib at level 1 saves |
|---|---|---|---|
| Inserted entries | 38% | 3% | 15% |
| New pages of splits: only the third of the cells that moves, without free space | 28% | 6% | 16% |
| Inserted index entries | 18% | 8% | 18% |
| Updates of balances | 5% | 18% | 43% |
| All, with the headers, in blocks of 64 KiB | | 9% | 17% |

The gains below are calculated from a profile at 202,000 row changes/s, in which these threads had 7% of the machine. Between two runs, the tunnel took at most 2 ns for each further byte.

| Option | Estimate | Verdict |
|---|---|---|
| A stronger compressor | 8% of the bytes, or 0.06 µs | It costs more than that to run |
| No LZ4 for batches that it shrinks by under an eighth | 0.2 µs, or 1% of the machine | It adds 10% to the link, the log's disks and the backup, and the cached ledger is near the link's limit |
| One copy to a log node, which feeds the other sites | At most 0.9 µs, or 4% | Every commit then depends on one more machine, whose link carries four copies instead of the writer's three |
| Two copies, and the third site from another | Half of that | The quorum then has the latency of a site outage: a median of 7 ms instead of 4 with [paused log nodes](log_hedging.md) |
| Fewer acknowledgements, or longer batches | About 1% | Both lengthen commits |

## After a fault

One run of 83463237 at 600 nodes and 130,000 row changes/s, with a site down, explains the seconds after each fault.

| Period | Cause |
|---|---|
| 2.1 s of refusals after the node's loss | Required, since 40 segments had three copies. The controller saw the loss after 0.2 s and had added the learners after 0.9 s. The last transfer ended after 1.8 s |
| The next 3 s, at a fifth of the rate | [The refused transactions' reads](../bugs/refused_transactions_leave_reads.md). Fixed |
| A decline from 15 s after the loss | [The cache's inner nodes](large_ledger_limits.md), which had outgrown their share. The [earlier unexplained period](customer_case.md) had that cache and a growing ledger too, so it was probably the same |
| The writer's loss | The proxy followed the successor after 0.36 s. But the last of 2,048 clients logged in 10 s later, at about 200 a second, and the rate rose with their number |
| 89 reads with 72000 | Probably those on the returning site's replicas, where clients logged in 2 s before the replicas had attached again. The run did not record their times |

**The logins stand in the way of a p99 that recovers within 10 s.** One client machine of eight cores makes 370 a second even while the cluster is idle, because libpq spends about 10 ms on each SCRAM exchange.
128 connector threads instead of 32 did not help: on a shared machine both made about 170 a second. The remedies are more client machines, or sessions that survive a failover in the proxy, which would be a new feature.

**The cut's round on the witnesses** was kept. A read must not precede it, the nodes have to sync the new epoch before their streams open anyway, and [the pause did not grow](cost_of_0_4_0.md): 132 ms against 133.
Why p99 around a killed writer rose from 117 to 158 ms in those three runs is not known.
