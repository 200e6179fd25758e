# A site's return starved the writer with TLS handshakes

**Found by** `scripts/bench outage --nodes 600 --data /dev/shm`, at 250,000 row changes/s on one machine: no commit for 18 s, 2,265 refusals and a failover.

**Method.** The same cluster on an idle machine of 32 cores. A site was paused for 25 s, and `perf record -a` covered the 18 s after its return. Each row is one run.

| Gossip's connections | Longest pause | p99 of the whole load | Cores in the nodes' handshakes | Connections/s | Idle cores |
|---|---|---|---|---|---|
| Three at a time to each site, and one more peer every 25 ms | 20 s, with refusals | 24 s | 13, rising to 19 | 2,700 | 0 |
| Spaced by 16 times their duration | 50 ms | 1,036 ms | 4, after 11 in the first 1.5 s | 450 | 3 |
| By 64 times | 129 ms | 476 ms | 2, after 10 | 230 | 7 |

**Cause.** With 600 nodes, nearly each of a node's 40 copies has other peers, so the site needs 8,000 connections at about 8 ms of CPU each, with cold caches. The limits
allowed 1,800 at once. They slowed each other beyond the hedging delay, so every copy tried all five peers, and then beyond the timeout of 1 s, so the attempts were repeated.
The writer's threads got their fair share among hundreds: from 5 cores to under 0.5. After 4.6 s the controllers declared the nodes down, and the writer lost its lease.
Every limit was a count or a fixed time, and so none tightened under overload.

**Fix.** With the log segment, no commit waits for a data copy, so its connections can wait.

- `ConnectionPacer` spaces a node's attempts by 32 times their recent duration, and at most 1 s. So about one node in 32 is in a handshake, on any machine. Since a copy
  needs a connection before it can fetch, that paces the fetches too. In a small cluster the first few connections serve every copy.
- The turns have jitter. Without it the simulated nodes stayed in step, measured each other's bursts, and needed 27 s instead of 19.
- The controller marks a lagging copy as urgent if the others are no write quorum, and it [is not paced](paced_copy_holds_durable_point.md). Otherwise one more failure would hold VDL until the site had
  nearly caught up: 9.4 s instead of 3.6 in `SiteReturnStormTest`, and possibly beyond the 30 s after which writes wait.
- A copy asks its connected peers first, and the one in its own site last. Its round ends as soon as the writer has supplied what it lacked.

Learners and log copies are not paced: commits may wait for them, and there are few.

**Cost.** The site is complete after about 8,000 / 300 = 27 s on that machine (calculated), however short the outage was.

**Test.** `SiteReturnHandshakeTest`, with 60 nodes on one simulated core. In the worst second, handshakes of 1 and 4 ms take 19% and 34% of it. Before, they took 86% and all of
it, with 1,050 to 1,100 connections instead of 470.

## Five minutes at 750,000 row changes/s

Each of 600 nodes then gets 11,750 records/s. Thirty real nodes with 40 copies each got that rate from 37,500 row changes/s, with 384 MiB of redo memory, on four busy cores. One verified run:

| | Result |
|---|---|
| A surviving node after 300 s | 127 MiB of WAL, of the 256 MiB that it retains for peers, so the log lasts for ten minutes. 96 MiB resident |
| The writer and a log node | 343 and 65 MiB resident, against 284 and 62 before. VDL advances with four copies, so neither holds the outage's redo |
| The return | No copy lagged after 18 s, at the full rate. Each node fetched its 18 MiB of pages, which was cheaper than 6,000 chunks for each copy |
| Commits | No refusal. The longest pause was 48 ms |

A node with full segments would fetch 280 MB of deltas instead, or 15,000 requests of 16 chunks, which the throttles admit in at most a minute (calculated). A stall of 10 s during the outage
holds about 0.5 GB above VDL, of the 1 GiB at which writes wait. One of 20 s reaches that limit.

## What remains, with a stalled node

`scripts/bench outage --nodes 600` also keeps one node stalled. There the return paused commits for 11.2 s while urgent copies were paced, and then for 2.9 s, with refusals, and 0.04 s. The refusals were
[a misreported timeout](queued_handshake_timeout_counts_as_reset.md). Since that fix, two returns paused commits for 0.97 and 0.02 s, and refused nothing. Both halved the rate for about 5 s.

With 102 nodes on four shared cores, `perf record` of the 7 s around a return shows no idle core. The handshake threads take 35% of the samples, against 5% before, and libcrypto 34%. So the
returning nodes' connections take the cores of the writer and the log nodes, which separate machines do not share: there the longest pause was 78 ms. TLS session resumption would not help, since most
peers have never met. A lower priority for the nodes' handshakes was not tried, because a failover waits for them.
