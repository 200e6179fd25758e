# The page store

All figures are from one 32-core virtual machine with one virtio disk (ext4), shared with builds and tests. The load
average is given where it was high. Compare figures only within a table.

## Problem

On one machine, twelve nodes share a disk that does about 38,000 random 8 KiB writes a second, and must absorb 9 million
records a second on about 8 cores. Commits wait for WAL writes to that same disk. A page store must survive torn writes,
write each page once for many records, and leave the WAL's latency alone.

## In place or log-structured

`page_write_benchmark DIRECTORY PATTERN PAGES_PER_SECOND_PER_NODE SECONDS` issues the disk traffic of twelve nodes. Each
commits 24 KiB every millisecond, and writes uncompressed pages in batches of 32:

- **in-place:** to a double-write buffer and then to random offsets, with both files synced every 256 pages;
- **log:** appended to one file.

Only the traffic of the in-place store was built, not the store. Three alternating runs of 3 s at 2,500 pages/s for each
node, with a load average of 24:

| Pattern | Pages/s | WAL p50, ms | WAL p99, ms |
|---|---|---|---|
| none | 0 | 0.39, 0.48, 0.62 | 1.5, 4.3, 4.5 |
| in-place | 29,000 | 2.60, 1.21, 2.39 | 13.9, 7.0, 12.4 |
| log | 29,600 | 1.02, 0.57, 0.78 | 5.3, 2.6, 6.5 |

Unpaced, in one run of 4 s with an earlier version of the benchmark that wrote 256 pages at a time:

| Pattern | Pages/s | WAL p50, ms | WAL p99, ms |
|---|---|---|---|
| in-place | 43,900 | 11.2 | 38.0 |
| log | 153,000 | 6.2 | 12.2 |

**Choice: log-structured.** It has 3.5 times the ceiling and less than half the WAL p99 at equal rates, and only it can
store compressed pages. The benchmark leaves out its costs: cleaning, which rewrites at most two live bytes for each one
freed at the default garbage ratio, and a table of 8.5 bytes for each page.

The page table needs no checkpoint of its own. Each file ends with its index and the manifest lists the files, so a start
reads 16 bytes for each image. Files belong to one copy, which makes deleting a copy a few unlinks.

## Pacing

**Wrong guess:** that sequential writes in pieces of 256 KiB would not disturb the WAL. The second table shows a WAL p50 of
6 ms behind them. The first materializer slept for half of the time, which still lets twelve nodes saturate the disk
together. It now writes pages only 1.2 times as fast as redo arrives, and speeds up as memory fills. The effect of this on
commit latency in a whole cluster was not measured.

**Wrong guess:** that backpressure could start at 90% of the redo memory and end at twice that, since the excess waits in
the WAL. Every read of a recent version would then scan the WAL, just when the node is busiest. Found by reading the code.
Backpressure now ends at 100%.

## The index of outstanding records

Records are appended to 512 KiB blocks, each linked to its page's previous record, with an array of the last record of each
page. Materialization does not follow the links, which would cost one dependent cache miss for each record. It sorts the
records by page with a counting sort, and prefetches. `redo_index_benchmark`, in ns for each record, with 2 million records
over 30,000 pages:

| Version | Add | Sort by page | Read in page order |
|---|---|---|---|
| Fresh blocks from glibc's malloc (one run) | 125 | 37 | not measured |
| Pooled blocks (three runs, load average 88) | 32, 33, 42 | 33, 39, 44 | 33, 34, 35 |
| Pooled, on huge pages (alternating with those) | 32, 34, 32 | 28, 28, 23 | 22, 25, 23 |

**Wrong guess:** that the cache miss on the array would dominate. With fresh blocks, 30,000 and 1.3 million pages cost the same;
three quarters of the time went away once blocks were reused. Huge pages came from a profile of a running node, in which the prefetch
instruction, waiting for page table walks, took more time than LZ4.

## Transfer and restart

One run each, with one segment of incompressible pages and all processes on the one disk. No quiet machine was available, and
a full 10 GiB segment was not measured.

| Operation | Time | Load average |
|---|---|---|
| A learner fetches 1.55 GiB of pages from five peers | 3.4 s, and 1.9 s of CPU on its background thread | 76 |
| A killed node replays a WAL of about 970 MiB and listens | 2.4 s | 110 |

The receiver's one thread therefore caps a transfer at about 800 MiB/s. Its profile is flat; the largest item is copying, at 18%.
