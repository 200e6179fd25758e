# Compact frames and wide read batches

[Small partial frames](partial_frames.md) have replaced the compact frames.

## Problem

On separate machines with 600 nodes and a 64 MiB cache, the large ledger ran at 47,700 row changes/s, against a floor of 453,000. Each key in flight took an
8 KiB frame, so few reads were outstanding, and a message carried 1.8 of them. The writer spent 66 µs on a row change, and the nodes 400 µs.

## Roofline

At 500,000 row changes/s there are 750,000 reads/s.

| Resource | Need | Limit |
|---|---|---|
| Frames | 750,000/s for 30 ms of reads and commit is 22,500 keys: 176 MiB of frames, or 9 MiB of cells | The cache |
| Packets | 750,000/s at one read each, or 25,000/s at 30 | 40,000 to 100,000/s on those machines |
| The writer's link | 190 MB/s of cells, and 60 MB/s more for each 1% of whole pages | 287 to 500 MB/s |
| Disks | 3,750 reads/s on each of one site's 200 nodes | 95,000/s |
| The writer's cores | 15 µs for each row change is 7.5 cores | 8 |

So the writer's cores bind first, once frames and packets are out of the way.

## Choices

- **A compact frame is a load in progress.** Every lookup already handles those, so no reader knows of a second kind of frame. `WaitForLoads` expands the cells when
  the transaction has all of them, just before it runs. A committed partial frame is compacted again if its commit is slow.
- **Only under pressure.** Each kind starts at a sixteenth of the frames, which a large cache never reaches.
- **The interval follows the batch's width.** It was a fifth of a round trip, which at 200 nodes still allows 100,000 messages a second.
- **The own site comes first.** Choosing the quickest of six copies spread a batch over 600 nodes, since a queue of one request doubles a node's cost.
- **A hedge joins the next batch.** Sent directly, an overdue request of 20 reads became 20 messages.
- **Targets are cached for 0.5 s.** Following the route, the acknowledgements and the loads took 4 µs for each read on one thread, which is a limit of 250,000 reads/s.
- **The tail's records apply to a cell.** A page with undistributed redo was read whole. That is 2.5% of the reads with 27 GB, and 10% with 3 GB (calculated).
  Insertions and splices of hidden cells only shift the key's index and the used bytes.

Rejected: pages that overlap in memory, which one compaction would overwrite; and evicting an undurable frame, whose readers would then wait for a quorum.

## Measurements

150 storage nodes and nine log nodes on one 32-core machine, with data on tmpfs and no replica. 20,000,000 accounts and 6,000,000 indexed entries, about 70 times
a cache of 32 MiB, on 2,048 direct connections in a closed loop for 5 s. Every run was verified. The last three rows are **one run each**, with the changes
behind temporary switches. Two more rounds, which had each change by itself, exceeded their time limit and left no figures.

| Build | Cache | Row changes/s | p99, ms | CPU for each row change on the writer, and the nodes, in µs | Reads in a message | Read bytes for each row change |
|---|---|---|---|---|---|---|
| 9943ee9, three runs | 32 MiB | 76,000 to 82,000 | 348 to 449 | 55 to 63, and 240 to 268 | 3.3 to 3.7 | 476 to 614 |
| Log segment, without these changes | 32 MiB | 99,000 | 271 | 62, and 188 | 2.9 | 912 |
| The same | 256 MiB | 167,000 | 236 | 41, and 107 | 7.9 | 1,494 |
| With them | 32 MiB | 180,000 | 346 | 41, and 92 | 16.2 | 661 |

So 32 MiB now does what took 256. The target of 500,000 is missed. The nodes and the writer used 24 of the machine's cores, the six session threads were 77% busy,
and 1,338 connections still waited for admission. The writer's profile is flat: copies take 8%, and the compact frames' own functions 5%.

## What failed

- **Expanding every cell before a second round.** Keys in flight share leaves, and those transactions upgraded them one by one, while their other cells lost their frames.
  The upgrades now start together, before any expansion. A cell also counts for more in the throttle as the share of whole pages rises.
- **Counting that share only linearly.** With data 22 times a cache of 8 MiB and a small index, a row change took 2.24 reads and 2,800 bytes, against 1.72 and 1,480 at 9943ee9 (one run each).
  A cell now counts as a whole frame from a share of 12% on, which gave 1.52 to 1.54 reads and 1,400 to 1,700 bytes. The table above precedes this rule, which starts at 6%; its last row had about 5%.
- **A node that had failed got its next reads with the long hedge delay.** Wider batches mean fewer failures, and so a shorter avoidance of a stalled node. Its requests are now hedged at the ordinary delay.
