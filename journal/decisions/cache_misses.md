# Data ten times the cache

The target is 250,000 row changes/s, or 70% of the disk's limit, with a unique index on random keys and data ten times
the writer's cache. `scripts/bench cache` gives the writer 64 MiB and 256 connections. A transfer updates uniformly chosen
accounts and inserts an entry for each, so two rows touch three random leaves, and nine in ten of those are missing:
1.36 page reads for each row change. No insertion can skip its read, because both keys are unique. The target therefore
needs 340,000 reads/s, or 2.8 GB/s. The disks give 95,000 to 160,000, so the storage nodes' page cache must serve most.

## How each change was measured

Whole runs of one binary ranged from 119,000 to 205,000/s on the shared machine, which hid every effect below 30%. So an
experimental build read its switches from shared memory, and one run of 40 s visited every variant twelve times, in
random order, for 0.4 s each. The table has the median ratio to the same round's unchanged rate, which was 158,000 to
235,000/s, and the quartiles.

| Variant | Ratio | Quartiles | Decision |
|---|---|---|---|
| Without built pages (fe2b378) | 0.62 | 0.57 to 0.74 | Kept |
| Without affinity of a page to a copy (645f409) | 0.94 | 0.87 to 1.02 | Kept |
| Without waiting for all of a transaction's pages at once (4fdbe87) | 0.96 | 0.85 to 1.01 | Kept |
| Loads in progress limited to a quarter of the frames, instead of an eighth | 1.13 | 1.07 to 1.21 | Adopted |
| The same with half of the frames | 1.06 | 1.01 to 1.11 | Rejected |
| The session copies the reply into the frame, instead of the receiving thread | 1.05 | 0.82 to 1.12 | Left to the session |

## Threads for reads (e413e57)

Replies arrived on the two threads that send redo. Both were saturated, and commits waited behind 8 KiB replies. The
nodes' RPC clients now have threads of their own, which doubled the rate when it was introduced. A thread spends about
16 µs on a read. With storage on tmpfs, one run each, 2, 4 and 8 threads gave 89,000, 143,000 and 160,000 row changes/s.

## All of a transaction's pages at once (4fdbe87)

A pipelined transaction announces its keys, and their descents start the loads of the missing pages. Before, a descent
ended at its first missing page. And when too many loads were in progress, a transaction fell back to one load at a time,
so its first pages were evicted before it committed. Now descents continue after their loads, and transactions queue for
capacity. The gain at 256 connections is within the noise.

The limit on loads turned out to set the rate: transactions queue at half of it, 480 loads of about 2 ms each, while a
third of the cores were idle and no thread was saturated. A quarter of the frames is better. Half is less so, presumably
because frames that are loading hold no page.

## Built pages (fe2b378)

The nodes' [own page cache](node_reads.md) has since replaced both these and the kernel's.

A node materializes a segment about once a minute, and until then every read replayed the page's whole history from the
stored image. That was 25% to 60% of a node's read time, and it grows: without built pages, the rate fell from 196,000
to 96,000/s within the 40 s, while with them it stayed level. A read that applies eight records or more now keeps its
result, and the next one applies only what is newer.

| Hazard | Why a built page stays right |
|---|---|
| A cut voids a record in it | Reads are at durable positions, which no cut voids, and a node refuses a position of an epoch that it has not entered. A cut clears the pages anyway |
| Materialization or a transfer of pages releases records that it lacks | Every move of the chain's base clears the pages. A read that was suspended meanwhile sees a new generation and saves nothing |
| A replica reads an older snapshot | A page above the snapshot is not used, and an older result never replaces it |
| The copy fails, or is replaced | The pages belong to the copy, and are cleared with its chain |
| Records that are only in the WAL | The page is saved before those are applied, so it is always a prefix of the indexed records |
| It hides damage on the disk | The scrubber, digests and repair read the files directly |

## The same copy each time (645f409)

With the quickest copy chosen for each read, all six cached and built every page. Rendezvous hashing among the copies
that are expected to take at most twice as long as the best divides that work. The measurement above understates the gain,
because each 0.4 s started with warm caches on all copies.

## What did not help

Copying the reply into the frame was 5% of the sessions' samples, all of it waiting for another core's cache lines.
Letting the receiving thread write the frame removed those samples and gained nothing. The cost moved to that thread,
and a read that gives up needed a protocol to take its buffer back.

## Result

`scripts/bench cache` at b0a705c, on otherwise idle 32-core machines:

| Storage reads | Row changes/s | p99, ms | Reads for each row | Page traffic | Of the disk's reads/s |
|---|---|---|---|---|---|
| Through the page cache, four runs | 202,000; 184,000; 143,000; 200,000 | 21; 23; 31; 21 | 1.37 | 1.6 to 2.3 GB/s | 145% to 195% |
| Direct (`storage.use_page_cache=false`), one run | 48,000 | 306 | 1.44 | 0.57 GB/s | 46% |
| PostgreSQL with the same cache, beside the first run | 81,000 | 160 | | | |

So 250,000/s is missed. The share of the disk is above 70% only because memory serves the reads, and with direct reads it
is missed too; that case was not profiled. The 13% from the higher limit on loads cannot be seen here: a run before it, on
another machine, gave 205,000/s.

## What remains

The profile is flat, and the machine's cores are the limit. A row change costs about 65 µs on the writer and 40 µs on
the storage nodes. The kernel is a third of that. Apart from it, no function exceeds 8% of its thread: copies of the
page, LZ4, TLS, allocations that another thread frees, and about a dozen shared locks and counters for each read. One request for
all of a transaction's pages on one node would divide the fixed costs, but 14 reads over twelve nodes seldom share one.

More connections do not help at this cache size. A transaction changes about 15 pages, which cannot be evicted until it
is durable, so 256 transactions can hold half of the frames. One run with 768 connections, before the limit on loads was
raised, had 1.55 reads for each row, 13% less throughput, and a p99 of 2.2 s.
