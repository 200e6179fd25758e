# Reading one cell instead of a leaf

With data far beyond the cache, a row change pulled 1.5 whole leaves over the writer's link, and each load took a fiber
and a message. On separate machines that gave about 22,000 row changes/s.

## The design

A miss for one key reads that key's cell, its index and the page's header, as a *partial frame*. Redo addresses cells by
index, so that is all a commit needs. One frame covers exactly one key, so its index never shifts, and it is a
well-formed slotted page, so `ApplyRedo`, the undo log and eviction did not change. Reads travel in one message for each
node, and complete by callback.

| Choice | Why |
|---|---|
| One fixed key layout (`protocol/keyed_cell.h`), not a layout in each read | There is one, and the B+tree now takes its `GetCellKey` from there |
| The node decides whether an insertion may split, from the page's largest cell | The key is announced before the row exists, so the writer does not know the cell's size |
| A table of recent misses is the admission policy | The plan was "a second key upgrades the frame". But a committed partial frame leaves within one commit latency, so a warm account would never have been cached. A replica, which has no partial frames, needs a policy too |
| Whole pages go through the batches too | Prefetches then need no fiber, so the larger pool of stacks that was planned is unnecessary |
| A batched read tries three copies, and then falls back to `ReadPage` | Waiting for copies to catch up, and reporting errors, stay in one place |
| Each read takes its position after its frame has entered the table, and a batch reads at the highest | A loading page cannot change on the writer, and a replica skips records that a page already has |

## Measurements

19 separate virtual machines, 2 ms apart when idle and 5 to 8 ms under load: an 8-core writer, 12 storage nodes of 4
cores, five replicas. 80,000,000 accounts and 25,000,000 indexed entries (9.2 GB) against a 128 MiB cache, so 69 times the
cache. Direct connections with one transaction each, closed loop. These are single runs of 6 to 14 s, taken while the
code changed, on machines whose speed drifted by 20%. [docs/performance.md](../docs/performance.md#the-large-ledger) has the alternating runs.

| Step | Connections | Row changes/s | p99 | Writer CPU |
|---|---|---|---|---|
| 117c616 | 768 | 22,000 | 4.7 s | 104 µs |
| Cell reads and batches, not measured apart | 512 | 57,000 to 75,000 | 330 to 690 ms | 43 µs |
| The same | 2,048 | 49,000, with 2.5 reads for each row change | 36 s | 64 µs |
| `LoadThrottle`, and a batch interval that follows the latency | 512 | 121,000 to 123,000 | 80 to 160 ms | 28 µs |
| One wake-up for all of a transaction's loads | 768 | 126,000 before, 135,000 after: within the drift | 94 ms | |
| Commits' loads are throttled too, and pinning starts after 8 failures, not 3 | 768 | 126,000. The slowest transaction fell from 14 s to 0.5 s, though later runs had one of 3 s | 104 ms | |
| Nodes build batches on two further loops | 768 | 122,000, so no gain. A node's main loop fell from 60% to 18% of a core | 111 ms | |

**Admission was the first limit, not the reads.** Transactions queued once an eighth of the cache was loading, which is
128 transactions, and newcomers overtook the queue. With 2,048 connections, undurable partial frames filled the cache, so the
clock evicted what had just been loaded. A commit that failed three times then pinned its pages under one mutex, loading
them in turn: about 30 commits/s. Counting undurable partial frames against one limit, in order of arrival, doubled the rate.

## What limits it now

The floor reaches 250,000 to 310,000 on the same 768 connections, and 182,000 when it sends as many bytes as Hexad does
with its replicas. Hexad's writer machine is 72% busy with 8% steal, of which the network's tunnel takes 1.3 cores. A
transaction waits about 25 ms for its 14 reads, although a request's median is 8 ms: it waits for the slowest of 12 nodes.

| Guess | Test | Result |
|---|---|---|
| Materialization takes the nodes' disks (290 MB/s read, 175 written) | `max_redo_age = "30m"` | 101,000. Wrong |
| The nodes' main loop, at 45 µs for each read | Reader loops | No gain. Wrong |
| The replicas' streams fill the link | No replicas | 124,000. Wrong |
| The nodes' page cache costs more than it saves, as every materialization empties it | `use_page_cache = false` | 146,000 with a p99 of 63 ms, and minutes later 112,000 on 1,024 connections. Undecided; the default stays, as one machine needs it |
| A second round of reads | Counted | 0.2% of transactions once the inner nodes are cached |

That leaves the writer's CPU (28 to 30 µs for each row change, spread over many functions, with 6% to 9% in context
switches) and the cache's size: five eighths of 128 MiB holds about 640 transactions, since each cell takes a whole frame.

## Not done

- A pipeline announces one transaction at a time, so 12 pooled connections reach only 20,000 row changes/s. They need
  loads for the following transactions.
- A session's first transaction announces nothing, and reads its keys in turn.
- The index keys of a deleted or updated row are not announced. A replica with several announced keys loads whole pages.
- Batches bypass the relays, so at 600 nodes they will be nearly empty.
- Cleaning still shares materialization's pace.

## The cost for cached data

On the same machines, with 1,000,000 Zipf accounts on 1,024 connections and three alternating runs, 93f8353 took 11.0 µs of
the writer's CPU for each row change (10.9 to 11.3) against 10.2 (10.2 to 10.3) for 117c616, at 332,000 against 362,000 row changes/s.
That compares all changes between the two, leadership rounds included, and their data was on different file systems. The
cause has not been isolated.
