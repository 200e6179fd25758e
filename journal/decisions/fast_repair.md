# Repair in seconds

## Problem

The target is seconds for a segment of 10 GiB. At 9943ee9 on six shared cores, a segment moved at 0.8 GB/s when idle, 0.2 GB/s under load, and 0.017 GB/s
on a busy disk. The limits were a throttle without a floor, one loop on each side, and a log that peers read one chunk at a time.

## Design

| Part | Choice | Rejected |
|---|---|---|
| Source | A connection whose first call fetches pages moves to a transfer loop. The main loop only locates the images | A stream protocol, which would repeat `RpcClient`'s reconnection and progress timeouts |
| Target | Up to eight loops, each with its own connections and preallocated files. A transfer takes one for each 32 MiB | Starting them on demand: at the limit on tasks, that would block the main loop |
| Wire | The images of 64 pages in one buffer | Whole files: each copy has its own layout, so that means one source and its dead images |
| Rate | It rises by 30% or falls by 20% every 20 ms, as the latencies of WAL writes and commits stay within twice their baselines, above a floor of 64 MiB/s | WAL latency alone, which does not see a congested link |
| Sources | `PageImport` stores the batches of any `CopySource`: peers, or a backup | |

A node measures commit latency as the time from a chunk's arrival until it learns that VDL has passed it. With log nodes, that includes the period of distribution, so
it is then a weak signal.

**Offers.** A lagging copy names its tail, and each source answers with the cheapest way forward. It counts 4 KiB for each chunk, since each is a read.

| The redo up to the minimum read point costs | Offer |
|---|---|
| Over 8 MiB, and more than all live pages | Pages, with that redo applied for the request. The source writes nothing, and the target waits for no materialization |
| Over 1 MiB, and the tail is not below the page base | Deltas up to VDL, encoded from memory |
| Otherwise | Chunks |

One WAL range for all shared copies was not built. It would still be read from the disk, and the two offers leave only short holes and the copies that have just been materialized.

## What failed

- The throttle took its baselines at its first request. A spare node has measured no latency by then, so every commit looked slow, and the rate stayed at its floor for 1.4 s.
- After one request to a slow source was abandoned, its other fibers took the same stripe in turn: 13 replies crossed a slow link for a copy of four stripes.
  `SlowLinkTest.ReturningSiteTransfersPagesOnce` showed that. Such a source now leaves the transfer.
- Deltas raise the SCL only every 16 MiB, so on a slow link the controller could take them for a delivery fault. It now counts a running fetch as progress.

## Results

An idle machine of 32 cores, tmpfs, and a segment of 2.17 GB. Each figure is one run. Only the runs of 9943ee9 and those with eight loops alternated.

| GB/s | 9943ee9 | Six loops | Eight loops |
|---|---|---|---|
| Idle | | 2.12, and 2.27 with 5 GiB | 2.57, 2.63 |
| A site down | 0.57, 0.77, 0.78 | 1.93 | 2.57, 2.54 |
| Under load | | 1.89 | 1.74, 2.00 |
| The load's p99 in ms, before and during | | 7.9, 26 | 5.2, and 44 and 36 |
| The load's rate | | 96% | 76%, 78% |

The output of a third run with eight loops was lost, and a segment of 9.9 GiB had not been loaded after 85 s.

**What limits the rate.** Each side takes 2.4 CPU s for a GB, and no thread is saturated: a receiving loop is half busy, and moves 0.35 GB/s, not the 0.7 that was assumed. It waits
for its file's `fallocate` (0.35 s for a GB on tmpfs), for its writes, and for four thread switches in each stripe. In a profile, context switches take a quarter and `memmove` under a tenth.
More loops were the cheapest remedy. Allocating the next file ahead would gain at most an eighth.

**Latency under load is not solved.** Slow commits begin 0.4 s into a transfer, once the throttle has stopped limiting it. Neither of its signals reacts: with a tolerance of
a third in place of twofold, the transfer ran at 1.81 GB/s, and p99 was 40 ms. So the delay is outside the WAL and the quorum. The candidates are the writer's page reads, and
the scheduling of the load's eight Python threads on the same machine; a node's fill showed it with cached rows too, which points to the second. The delay grows with the number of loops, so a transfer
that starts under load now takes four, which gave 29 ms against 5.6. With a process for each connection in place of those threads, on four busy cores, p99 rose from 14 to 24 ms and from 11 to 21 ms, and the load kept its rate. That is within twice, but
the baseline there is noisy, and an idle machine has not repeated it.

**A site's return.** With 2 GB on each node and 70,000 scattered updates, the peers still had the redo after the outage of 51 s: the site fetched 10 MB and no page, in 0.4 s. With 40 copies of 1.6 MB and a hot
load, it fetched 135 MB of pages in 1.1 s, although 20 s of redo are about 10 MB. Each chunk there is a read of its own, so pages are the cheaper offer, and they are bounded by the copy's size. A new node filled at 1.64 GB/s.

## A whole segment

The first run of `scripts/bench full-segment` loaded 9.9 GiB and measured nothing. The engine keeps 4 GiB of headroom, so the volume had grown, two segments shared the rows,
and the scenario waited for the log-only voters of one. It now uses a larger `segment_size`.

## Shaped links

The question was whether concurrent repairs fill their links: on separate machines of two cores, an earlier build had reached 50 to 57%. Each of 24 storage nodes got a network namespace, with `tbf` at 64 Mbit/s in
both directions, so that CPU time did not count. The volume had 24 segments of 22.4 MB. Site c was stopped, and then a node with six copies was killed. The link's limit for one copy is 2.8 s.

| Run | Six transfers, each to its own node from three peers | From the kill to the first commit |
|---|---|---|
| 1 | 3.00 to 3.09 s | 4.65 s |
| 2 | 2.99 to 3.13 s | 4.16 s |
| 3 | 2.96 to 3.05 s | 4.09 s |

So the scheduling leaves no link idle. Separate machines with large segments have not repeated this.
