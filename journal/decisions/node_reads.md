# A storage node's reads

**Choice:** the node caches built pages itself, and reads everything else directly, by callback.

Unless stated, figures are from a 32-core virtual machine with one virtio disk, at a load average of 50 to 250 from builds
and tests. CPU times there are perhaps twice a quiet machine's, so compare only within a table.

## Problem

On the large ledger, on 12 separate nodes, a cell read cost a node about 45 µs. [Cell reads](cell_reads.md) left open whether
the kernel's page cache helped. On 18 nodes with 16 GiB each and 9 GB of data, each still made 11,000 disk reads/s.

| Cause | How it showed |
|---|---|
| The kernel caches files, and each materialization writes new ones | The hit rate was near zero although the data fitted |
| A hit still cost a system call, a checksum, decompression and all of the page's outstanding redo | Following the redo's links was 37% of a profile with many records for each page, and built pages off |
| A page with eight records was built on a reader loop, discarded, and built again on the main loop to be kept | From the code |
| Each miss had a fiber, and a thread keeps 256 stacks | With a slow disk, `munmap` and page faults were 27% of the profile |

## The cache

| Option | Why not |
|---|---|
| The kernel's cache, as before | The first two causes. Writing through it would fill it with all six copies of each page, of which one is read |
| Direct reads only | One machine, whose nodes share a disk, ran at a quarter of the rate ([cache misses](cache_misses.md)) |
| Compressed images in the node's memory | Leaves compress only 1.1 to 1.4 times, and a hit would still decompress and replay |

A cached page carries the LSN up to which it is complete, and is valid while the copy's base is not above that. So nothing
invalidates pages: a transfer, or a read that raced with a materialization, simply leaves a stale one. Before a
materialization, the main loop applies the records that the copy's cached pages lack. Their next reads would have applied them anyway.

The kernel's cache had one advantage: it gives way. Four nodes on one machine, each with the default quarter of its memory,
would have exhausted it. The cache therefore checks the available memory after each 8 MiB of insertions.

Six nodes, 2,000,000 accounts, a 32 MiB writer, `max_redo_age = "20s"`. Three consecutive runs of each version, the first with
cold caches, all saturated at a load average above 200. The versions differ in the writer too. For each row change:

| | All nodes without materialization, µs | Of which reader loops | Hits |
|---|---|---|---|
| Kernel's cache | 75, 65, 69 | 28, 26, 30 | Not counted |
| Own cache, with the changes below | 40, 34, 27 | 8, 3, 2 | 78%, 89%, 93% |

## Misses

`node_benchmark --pages 30000 --random-bytes 50 --record-rate 20 --read-rate 25000`, so batches of 25. Three alternating runs,
beside 300 MB/s of other reads. The main loop takes 3.5 to 4 µs more in each row, the benchmark's own checks included.

| Step | Reader loops, µs for each read | Bytes read |
|---|---|---|
| A fiber for each miss | 20.3, 22.4, 19.7 | 9,240 |
| Callbacks, pooled buffers and 512-byte sectors | 19.2, 16.1, 18.5 | 5,640 |
| One wake-up for up to 32 completions or 0.25 ms, and no spinning | 16.3, 15.8, 17.2 | 5,640 |

The larger gain is under overload. With `--cache 1024 --read-rate 50000` the cache starts cold. With fibers, the median
latency was 4 s in all three runs. With callbacks it was 0.15 ms, and a hit took 3 µs of the main loop. Prefetching a batch's cached
pages came with the second step, and was not measured apart.

**Wrong guess:** that a fiber for each read is harmless, as it costs 0.3 µs. That holds only while the stacks are pooled.

**Wrong guess:** that batching completions would halve the context switches. They rose from 0.20 to 0.29 for each read,
because this disk took 3 ms for a batch and the wait timed out. The CPU time fell nevertheless; why was not isolated.

A reply leaves without up to a quarter of its misses if they are 5 to 10 ms later than the rest. A plain timeout was rejected
without a test: the server sends each omitted read to another copy, so slow disks would receive three times the load. In the
30-minute run of [materialization](materialization.md), 0.05% of the reads were omitted.

## Appends

Nothing was changed. At 400,000 row changes/s on six nodes, the main loops took 2.7 µs for each row change, of which indexing the
records in cold memory was 0.6. Elsewhere the cost is that of each WAL write and reply: two wake-ups, a submission and a send.
That cost falls with the number of frames that the writer sends.

## Not done

- Neighbouring pages of a scan are not read as one request. The server spreads them over six copies by a hash, so few reach one node together.
- A whole page is copied three times between the cache and TLS.
