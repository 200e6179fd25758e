# The customer's case on separate machines

**Question.** With 600 storage nodes, five replicas serving reads, a backup, a ledger far beyond the cache and stalling nodes, does every acknowledged commit survive the loss
of a site, a node, the writer and all power in turn, and does the backup restore? One machine cannot say: it has one page cache, one disk and no power loss.

**Method.** One `hexad bench --verify lookup` spans all faults, at 100,000 row changes/s. Before it, the count, the sum and a sum weighted by account are read from both tables, and the restore must reproduce them.
The store's disk, not the nodes', limited the ledger: MinIO used 24 GB for a backup of 11 GiB. [The manual](../../docs/scale.md#a-site-a-node-the-writer-and-all-power) has the second run.

| | 09a20cf6, 100 million accounts | 94d9fb79, 70 million |
|---|---|---|
| Acknowledged transactions; missing | 3,518,000; 0 | 2,698,000; 0 |
| Refusals with only a site down and a stall | Three times, for 0.2 to 0.5 s. [One](../bugs/replacement_in_outage_refuses_writes.md) was explained; the power loss took the other two's logs | None |
| The node's loss | 2.2 s | 2.2 s |
| The writer's loss | 2.1 s | 1.1 s. The database was open after 0.58 s; the rest is 2,048 logins and a cold cache |
| The power loss | 33 s | 24 s |
| The store | Full from before the first fault. That delayed no commit, and earlier points stayed restorable | |
| The restore | 310 s, with 3,330 timeouts. A machine with ten nodes died meanwhile. The tables were equal | 46 s, with 256 jobs at a time. The tables were equal |
| `hexad verify` | Not finished after 240 s: it read its bitmaps one at a time | 18 s |

**What the second run found.** From 35 s after the power loss the rate fell to 65,000/s, and 1,864 commits failed with 53200. A new load on the same writer showed about 450 sessions waiting for admission,
and inner nodes in half of the 80 MiB cache. Before the faults, 5,000 connections had likewise fallen to 123,000/s. [Small commits took turns on one mutex](../bugs/small_commits_queue_to_pin_pages.md), which is the cause by elimination.
With the fix, a closed loop of 45 s with a site down did 291,000/s on the same machines without an error, and one of 6 s with all sites 250,000. The power loss was not repeated.

**Unexplained.** From 30 to 45 s after the node's loss the p99 was 1 to 3 s, without a pause or a refusal. The replicas logged a relay's timeout then.
