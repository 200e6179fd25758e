# Small partial frames with several keys

## Problem

On the large ledger the writer took 17 µs for each row change, against 3.7 when cached, and 5,000 connections collapsed to 123,000 row changes/s.

- **A cell changed its form five times.** The reply became an 8 KiB partial page, a [compact frame](compact_frames.md), a partial page again for its transaction, a compact frame again until its commit was durable,
  and then left. That was four changes of the page table and two allocations. These functions were about a fifth of the writer's profile.
- **Keys in flight share leaves.** 5,000 transactions have 75,000 keys in flight, so with 70 million accounts 7% of the accounts and 14% of the index keys meet another (calculated). The second key was read only after the first had arrived, by
  a fiber of its own, and a third read the whole leaf. From a share of 12% the throttle counted each cell as a frame, which admits 280 transactions with 80 MiB.
- **Inner nodes lost their priority at half of the cache.** At 600 nodes, splits took them to 38 of 78 MB, and the rate sank to 22,000/s and stayed there: 2.5 rounds of reads for each transaction, and 550 ms of admission wait.

## Design

A partial page is now a list of known keys, each with its true index and its cell, behind the whole page's header. It needs about 150 bytes, so one small frame serves from the start of the read until the commit is durable.
`GetCell` and `ApplyRedo` take either kind of page, so the planner, the undo log and the readers did not change.

| Choice | Why |
|---|---|
| Each key records the page's LSN before its last insertion or removal | A further key's reply may be older than the frame. [The cell count](cold_row_cost.md#two-keys-in-a-partial-frame) could not tell which known keys it lacks; this can. After two such changes of one key during the read, the leaf is read whole |
| A frame has a list of loads | The reads of its keys, and of the whole page, overlap, and need no fiber. A whole page supersedes the others |
| Eight keys | More keys in use at once mean that the leaf is worth caching. The search is linear |
| A key that was not announced still reads the whole leaf if that has a partial frame | Its caller may be walking through the leaf |
| 192 bytes beside the frame, and the heap for more | A lookup can prefetch the page from the frame's index, without reading the frame |
| A loop evicts its durable frames when it next allocates one | It then holds no row lock. Frames that lingered would meet more second keys |
| The clock takes more frames only while a quarter of those that it passes are busy | A read-only load then uses memory for its reads in flight, and not for all that it has read |
| Inner nodes have priority up to seven eighths of the cache | Cells no longer displace pages, so the rest serves only splits and warm leaves |

Rejected without building:

- **The slot at its true index,** which needs no branch in `GetCell`. An index leaf has 300 slots, so a frame would average 600 bytes.
- **A ring of frames without lists.** It needs no bookkeeping at a commit, but every frame would stay until the ring came round, and 9% more keys would meet one.
- **A new format only inside the cache.** The reply would be converted twice, and rolled-back copies a third time.

## Measurements

One run each on a shared, overloaded machine: six nodes, 10,000,000 accounts, 3,000,000 entries, 16 MiB of cache and 1,024 connections. For each transaction, the session threads took 103 µs before and 67 after,
and whole leaves for shared keys fell from 0.22 to 0.035.

## What remains

- A transaction that waits for a leaf waits for all of that leaf's reads in progress, also those of other keys. They began earlier.
- An inner node is read whole. Once they exceed the cache, each miss of one costs 8 KiB and a round.
