# Materialization when a page write carries one record

**Choice:** one job at a time, at a pace that includes the cleaning that it causes. The garbage limit is the node's, and a page
with few changes reuses its LZ4 matches.

## Problem

At 750,000 row changes/s, each of 600 nodes receives 11,750 records/s for 400 GB of pages. Nearly every record costs a page
read and a page write, and leaves a dead image in a random file. With dead images at half of the live ones, the emptiest file is
42% live, so cleaning writes 0.72 pages more for each record (calculated).

Materialization and cleaning shared a pace of 1.2 times the redo rate, and each job was followed by one cleaning step on the first copy
that needed it. A scaled-down store settled at 2.6 times its live pages, and the three `CleaningTest` cases reached 2.0.

## Changes

| Change | Why | Effect |
|---|---|---|
| The pace is multiplied by one plus the measured ratio of cleaned to materialized pages, and cleaning runs after each job until the node is within its limit | A fixed pace of 2.5 would double the write bursts of workloads that need no cleaning | 1.64 in the simulated test, whose files are small, and 1.55 below |
| The limit is the node's, and the copy with the largest share of garbage goes first | Copies that do not change then allow more garbage in those that do. The most garbage in bytes would prefer a large, nearly live copy | Not measured apart |
| A late job runs up to twice as fast | Commits take time that the pace does not count | Outstanding records for each page grew from 0.11 to 0.26 in 50 s without it, in a store of 2 GB |
| A job commits after every four files | Rewriting a whole copy doubled its space until the end | Under 1.3 instead of 2.0 in the test |
| A page with up to four small records checks its old LZ4 matches instead of searching, and searches again every 16 versions | Compression was 29% of the background loop, even for random rows | With reads that no longer zero their buffers, 29 to 21 µs for each page write (one run each) |

Two fibers with separate paces were rejected without being built: they would compete for a copy's lock, and only their sum
matters to the disk. Storing poorly compressible pages raw would save as much CPU as reusing matches, but costs space.
Reuse does not help a dense workload, where most pages have more than four records.

## Thirty minutes

`node_benchmark`: 1,000,000 incompressible pages (8 GB) in eight copies, 11,750 records/s, and 5,700 checked reads/s with no
cache. `max_redo_age` is 3.5 s. The code was that of the changes above, before [misses](node_reads.md#misses) became cheaper. The virtual machine's disk and
32 cores were shared with builds and tests, at a load average of 50 to 230. Each row has the median of five minutes' values, and the worst minute.

| Minutes | Peak outstanding records for each page | Peak disk use | Read p50, ms | Read p99, ms | WAL p99, ms | Page writes for each record |
|---|---|---|---|---|---|---|
| 1 to 5 | 0.10; 0.12 | 1.55 | 1.3 | 18; 104 | 34 | 1.51 |
| 6 to 10 | 0.05; 0.06 | 1.55 | 1.0 | 28; 432 | 64 | 1.63 |
| 11 to 15 | 0.11; 0.14 | 1.55 | 1.8 | 16; 608 | 31 | 1.50 |
| 16 to 20 | 0.18; 0.26 | 1.57 | 2.1 | 145; 625 | 198 | 1.41 |
| 21 to 25 | 0.05; 0.06 | 1.55 | 1.6 | 18; 40 | 32 | 1.60 |
| 26 to 30 | 0.12; 0.15 | 1.56 | 1.9 | 23; 42 | 69 | 1.45 |

Disk use counts files that are being written or freed, and stayed under 1.6. Backlog and read p99 have no trend, but **were not
level**, and the backlog's peak was under 0.05 in only seven minutes. Both rose and fell with the WAL's latency, presumably because of the
machine's other users; there was no control run. Here a job is 0.4 s of redo, so the syncs of its commits weigh more than on a real node. A
quiet machine was not available. Page reads equalled page writes. In the best minute the peak was 0.030, with 1.64 writes for each record and a read p99 of 7.8 ms.

Four minutes of the later code read 24% fewer bytes for each page, and had the same disk use.

## Extrapolation to 400 GB on each of 600 nodes

With the default 60 s, a node has 0.007 outstanding records for each page, so 1.7 page reads and writes for each record. A row change
is 9.4 records over all copies. The bytes and CPU time for each page are as measured above.

| | Each node | Each row change |
|---|---|---|
| Page writes | 20,000/s: 157 MB/s, or 13.6 TB a day | 16 |
| Page reads, background | 20,000/s: about 180 MB/s | 16 |
| Page reads, servers | 1,900/s, or 5,700 in the writer's site | 1.4 |
| Materialization's CPU, at 25 µs for each page | 0.5 cores | 400 µs |
| Page files | 600 GB | |

That wears a 3.84 TB drive by 3.5 writes a day. Allowing as much garbage as live data would cut the writes to 1.25 for each record. A real
reduction needs several records for each page write: sorted redo on disk, merged into pages much later. That is a new file format, and was not built.
