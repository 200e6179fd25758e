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

**One run each, of 3 to 5 s, on a shared machine with a load average above 150,** so the counts are reliable and the rates are not. Six nodes on tmpfs, two session threads, a proxy, and a closed loop.
"Before" is 83463237. "After" also has that day's changes to reads and descents, so **the gain in CPU time is not this change's alone**; the counts are. Figures are for each transaction of about 16 keys.

| Case | Build | Reads | Rounds of reads | Admission wait, ms | Sessions' µs | Row changes/s |
|---|---|---|---|---|---|---|
| 10,000,000 accounts, 16 MiB, 1,024 connections | Before | 15.8, of which 0.22 whole leaves for shared keys | 1.04 | 18 | 103 | 53,000 |
| | After | 16.0, and 0.035 | 1.01 | 0 | 67 | 70,000 |
| 6,000,000 accounts, 12 MiB, 1,024 connections, which is as many for each MiB as 6,800 with 80 MiB | Before | 16.4, and 0.31 | 1.18 | 213 | 185 | 30,000 |
| | After | 15.9, and 0.05 | 1.02 | 0 | 68 | 120,000 |
| 3.5 MiB, or 1.2 times the inner nodes; 256 connections | Before | 43.9 | 11.7 | 532 | 1,082 | 4,600 |
| | After | 16.1 | 1.03 | 1 | 88 | 44,000 |
| 2 MiB, or 0.7 times the inner nodes | Before | 175 | 58 | 1,484 | 2,996 | 1,100 |
| | After | 19.1 | 2.06 | 430 | 368 | 4,600 |
| Zipf keys, 12 MiB, 256 connections | Before | 15.9 | 2.4 | 0 | 476 | 9,000, with a p99 of 3.2 s |
| | After | 13.1 | 1.08 | 0 | 106 | 58,000, with 0.12 s |
| The same on 1,024 connections | Before | 26.4 | 7.8 | 3 | 852 | 9,100, with 5.5 s |
| | After | 13.4 | 1.40 | 0 | 232 | 28,000, with 4.1 s |

Five commits of 300 rows a second among 512 connections changed none of the counts. No run had a refusal. The cached ledger was not timed: it gains one predictable branch in `GetCell` and in each redo operation.

## Reads under row locks

Zipf keys on the large ledger formed a convoy. An experimental build counted each wait for a read by the transaction's phase. For each commit, on 2,048 connections with 12 MiB:

| Where the read was | Before | After |
|---|---|---|
| A woken lock waiter read its evicted cells, while the other waiters depended on its wake-up | 0.022 | 0 |
| The same with the locks held | 0.0027 | 0 to 0.0002 |
| The commit split a partial leaf, or needed another page for a split | 0.0095 | 0 |
| The commit located an evicted leaf | 0.0001 | 0 |
| Further rounds without locks | 0 | 0.017 to 0.032 |

The guess had been eviction alone. But most reads with the locks held were for splits, which happen without any lock wait. A node returns the whole leaf only if the read is for an insertion and that one may not fit.

With its deferred locks held, a transaction now lists what its commit would read: evicted leaves, and partial leaves that a write would overflow. If there are any, it releases the locks, reads them in one round, and locks again,
at most four times. A woken waiter no longer reads. A loop that has not read recently skips the check, so the cached ledger, which was not timed, gains only that test.

**One run each, of 4 s, on a shared machine with a load average of 100 to 480.** The slow reads are a sleep of 30 ms after each wait for a read.

| Zipf keys, 6,000,000 accounts | Before: row changes/s; p99 | After |
|---|---|---|
| Slow reads, 48 MiB, 2,048 connections | 3,800 to 6,200 in each second; 5.2 s and rising | 71,000; 0.66 s |
| Slow reads, 12 MiB, 2,048 connections, from a cold start | No result | **200 to 1,200; 5.9 s and rising** |
| Loopback reads, 12 MiB, 2,048 connections | 89,000; 0.68 s | 80,000 and 98,000; 0.91 and 0.64 s |
| The same on 1,024, with the load average at its highest | 59,000; 0.43 s | 31,000; 0.81 s, beside a build. Later 98,000; 0.30 s, verified |

The runs with loopback reads show no gain: with the writer at a higher scheduling priority, neither build formed a convoy. **Checking only for evicted leaves failed:** at normal priority it gave 13,000/s against 14,000, and 0.009 reads for splits remained.

## What failed

- **Reading only the cell for a key that was not announced,** unless the history of misses has its leaf. That would save interactive transactions a whole leaf for each shared one. But under load the history lasts 3 ms (calculated), which is less than a read,
  so a caller that walks through a leaf would take nine rounds instead of two. It was built, and removed without being timed.
- **Evicting at the first commit.** The limit on the queue of committed frames began at zero, so a lone commit lost its frame at once, and the next read of its key missed.

## What remains

- A transaction that waits for a leaf waits for all of that leaf's reads in progress, also those of other keys. They began earlier.
- **A convoy can still sustain itself once lock waits exceed a second** (KnownIssue.LongLockWaitReadsLeavesUnderRowLocks). The deferred statements are then undone, and ordinary locking reads evicted leaves under its locks: 5.7 reads for each commit in the
  collapsed run above. In its first 6,600 commits, 70 transactions had used up their four rounds, and splits had made 57 reads. More rounds, and undoing the statements only for a real cycle of waits, were not tried.
- A split still reads an uncached allocation bitmap under row locks. So does any miss of a transaction whose locks are not deferred.
- **Wide cells that await durability** are limited by their number, not their bytes. With 3 kB rows, 16 MiB of cache and no write quorum, the writer grew by 45 MiB, so `wide_cells_exceed_compact_frame_limit` still fails.
  The worst case is now six times the cache, and was four (calculated). Falling back to whole pages would bound it, but give 53200 sooner.
- An inner node is read whole. Once they exceed the cache, each miss of one costs 8 KiB and a round.
