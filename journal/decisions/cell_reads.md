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
code changed, on machines whose speed drifted by 20%. Three alternating runs
of the last step gave 128,000 (121,000 to 136,000), against 16,400 for 117c616 and 261,000 for the direct floor.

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

### Wrong guesses at 128,000 row changes/s

| Guess | Test | Result |
|---|---|---|
| Materialization takes the nodes' disks (290 MB/s read, 175 written) | `max_redo_age = "30m"` | 101,000. Wrong |
| The nodes' main loop, at 45 µs for each read | Reader loops | No gain. Wrong |
| The replicas' streams fill the link | No replicas | 124,000. Wrong |
| The nodes' page cache costs more than it saves, as every materialization empties it | `use_page_cache = false` | 146,000 with a p99 of 63 ms, and minutes later 112,000 on 1,024 connections. Undecided then. The nodes now have [their own cache](node_reads.md) |
| A second round of reads | Counted | 0.2% of transactions once the inner nodes are cached |

## Finishing a read on the loop that started it

A profile at 25 µs for each row change showed no hot function, but a read crossed cores about 25 times: a map of loads
under a sharded mutex, a shared read object, global counters, the free list and the queue of committed frames. The reading
thread also wrote the page that the session's thread used next.

Now a read travels as a value with a ticket, and its result is posted to the loop that started it, which builds the page.
The load hangs off its frame, under a lock in the page table's bucket. Frames are taken and returned in batches.

25 separate machines with 18 storage nodes; 200,000,000 accounts and 100,000,000 indexed entries (27 GB). Single runs of 10
to 45 s. The second row also has the [staggered fill](bulk_load.md#waves-of-splits), so it pays for more splits than the first.

| Step | Cache | Connections | Row changes/s | p99 | Writer CPU |
|---|---|---|---|---|---|
| Before | 256 MiB | 1,024 direct | 157,000 | 124 ms | 24 to 26 µs |
| Before, during a wave of splits | 256 MiB | 2,048 direct | 105,000 | 1 s; p99.9 45 s | 38 µs |
| Reads finish on their loop; the throttle below | 256 MiB | 1,024 direct | 191,000 | 93 ms | 20 µs |
| The same | 256 MiB | 2,048 direct | 222,000 | 137 ms | 19 µs |
| Through the proxy; the nodes' own page cache | 256 MiB | 2,048 | 203,000 | 166 ms | 19 µs |
| The same | 512 MiB | 2,048 | 312,000 | 123 ms | 15 µs |

**The throttle had three faults.** It admitted five eighths of the frames, although inner nodes took three eighths. That was
more than the limit on batched loads, beyond which a transaction reads its keys in turn. And after 0.5 s it admitted every
waiter, even if the queue was moving. The limit now leaves room for the inner nodes, and the timeout counts from the last admission.

**The proxy gained nothing, because frames were the limit.** A transaction holds 16 frames for 27 ms of reads and about 17 ms of
commit, and with 256 MiB it then waited 40 ms for admission. A request's mean was 10 to 12 ms, of which 6 to 8 were the
writer's tunnel, but a transaction waits for the slowest of about ten. This limit belongs to a scaled-down cache, so these were not built:

| Option | Gain, calculated | Why not |
|---|---|---|
| Evict a committed partial frame before it is durable, and remember its LSN by hash | 1.65 times the loads in flight | While writes lack a quorum, unrelated pages with the same hash could not be read |
| Allocate the page when the reply arrives | 1.35 times | A second kind of frame in every lookup |
| Overlap the unused middles of partial pages | 4 times | One compaction would overwrite the neighbours |

## Batches through relays

At 600 nodes a direct request carries about one read. Under load, first attempts therefore go through one relay for each
group, and to the reader's own site where that is no slower, which makes 12 messages for a batch. Each node keeps its own
RPC connection inside the relay's, so timeouts, hedges and errors did not change. One call to the relay that gathers its
group's replies would cost the writer less CPU, but a stalled node would delay the whole group.

## Not done

- A range read, or two keys in one leaf, reads the whole leaf, with its free space.
- Reads at an old snapshot are not batched.

## The cost for cached data

On the same machines, with 1,000,000 Zipf accounts on 1,024 connections and three alternating runs, 93f8353 took 11.0 µs of
the writer's CPU for each row change (10.9 to 11.3) against 10.2 (10.2 to 10.3) for 117c616, at 332,000 against 362,000 row changes/s.
That compares all changes between the two, leadership rounds included, and their data was on different file systems. The
cause has not been isolated.
