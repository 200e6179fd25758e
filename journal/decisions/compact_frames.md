# Compact frames and wide read batches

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
