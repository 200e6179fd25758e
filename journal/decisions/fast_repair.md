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

No rate has been measured on idle cores, for the whole or for any part. `scripts/bench segment` and `scripts/bench full-segment` do that.
Nothing was done for `hexad verify`, whose writer still reads every leaf.
