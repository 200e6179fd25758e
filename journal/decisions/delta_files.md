# Delta files and long snapshots

## Problem

In a volume a hundred times its cache, nearly every record changes a cold page, and the WAL could be freed only by writing that page.
`node_benchmark` showed 1.6 page writes for a record of 65 bytes: 153 MB/s on one node, or 13 TB a day. For the same reason a snapshot
pinned the padded WAL, and expired after 60 s.

## Options

The figures are simulated, for a node with 400 GB at 11,750 records/s.

| Policy | Writes for each record | Redo memory | Disk use |
|---|---|---|---|
| Every changed page each minute | 1.67 | 0.02 GB | 1.5 |
| The same, with twice the dead images | 1.23 | 0.02 GB | 2.0 |
| `max_redo_age` of 1 h, and a WAL of 15 GB or more | 0.82 | 1.4 GB | 1.5 |
| Delta files; only pages with four records | 0.32 | 5.1 GB | 1.5, scattered |
| **Delta files; a whole copy at a time** | 0.33, or 0.17 | 5.0, or 10.1 GB | 1.0, in order |

## Choices

- **LSN order, not page order.** The plan was to sort each file by page. But a copy has hundreds of files, so a miss cannot afford to read
  them, and the records stay in memory anyway. Every remaining use wants LSN order: a start appends the records to the index without sorting,
  and a peer needs a suffix. The files reuse the chunk encoding.
- **Only a start needs a delta file.** A peer's request and the repair of a damaged file are both encoded from memory. So one checksum for
  the whole file, in the manifest, is enough. A file that is damaged at a start fails its copy, as a page file's index does.
- **Dense redo skips the delta file.** Otherwise a bulk load would be written three times instead of twice.
- **A hot page is stored once in 256 records,** without raising the page base. The page's version says when, so the index needs no counter.
  Initialized pages are stored too, which frees a dropped table's space without waiting for hours.
- **Flushes have a fiber of their own,** since one materialization of a 10 GB copy takes minutes.
- **A node that is short of disk space writes no delta files.** Its rules are therefore those that the disk cases already test.
- **An idle node materializes everything.** It then has no backlog, as before, and restarts at once.
- **The default `redo_memory` may reach 16 GiB.** Writes are inversely proportional to it.

## Measurements

`node_benchmark --pages 100000 --copies 8 --max-redo-age 0.35 --duration 90 --report 30`, on a quiet 32-core machine, alternating with 9943ee9. The figures are
the last minute of three runs each. The redo memory is scaled from 16 GiB. The new runs add `--update-bytes 32`, so their records take 64 bytes and not 40.

| | 9943ee9 | Delta files |
|---|---|---|
| Page writes for each record | 1.64 to 1.66 | 0.25 |
| Written with the WAL, and read, in MB/s | 154 to 156, and 220 to 222 | 27, and 69 |
| Peak disk use, as a multiple of the live pages | 1.84 to 1.87 | 1.27 to 1.30 |
| Read p99, in ms | 3.2 to 4.0 | 1.1 to 1.4 |
| Commit p99, in ms | 4.0 to 5.1 | 1.4 to 1.8 |
| CPU for each record in the main loop, in µs | 21 to 22 | 21 to 24 |
| The same in other threads | 29 to 34 | 6.5 to 7.6 |

CPU falls by 43%, not by half: the main loop, which also generates and checks the load here, is unchanged. With 40 copies and 200,000 pages, as many
copies as a full node has, one run on a busy machine gave 0.22 writes, 23 MB/s and a disk use of 1.13. That is 4.7 records for each page, so 8 GiB would give about 0.43.

What remains in the main loop is not work for each record. In a profile on a busy machine, system calls were 51% of the process: 29% submit the 1,000 WAL writes and 5,700 direct reads of each second,
and 18% sleep and wake between them. Building and appending the chunks was 3%. So the last 7% would need fewer syncs or cached reads, which the benchmark's load rules out.

### Repeated, with skewed and append-only loads

[The manual](../../docs/performance.md#one-node-of-a-large-ledger) has the figures of eafbba63's code. 9943ee9's benchmark got the three load options, so both write records of 64 bytes. CPU fell by 40% in the median run,
and by 47% in the quietest. An append-only load, which writes almost no pages, takes 21 to 25 µs of the main loop for each record in both releases. So that is the cost of the load's own syncs and reads, and the rest fell from 29 µs to 7.

**A false regression.** Append-only first wrote 0.05 to 0.10 pages for each record and 18 to 20 MB/s, against 0.02 and 6 to 8. Delta files were not the cause: `--no-deltas` wrote as many. Only the new benchmark scales `redo_memory` down,
here to 16 MB, and with `--redo-memory 1024` it wrote 0.02 and 8 MB/s. With the real age of 60 s and 16 GiB, it wrote 0.01 and 4 MB/s with and without delta files.

## Long snapshots

Held redo goes to delta files, but stays in memory. So a snapshot of over 60 s may hold 70% of the redo memory, which is below the 75% at which
its release would delay commits. An hour at 11,750 records/s is 2.7 GB. A node without the disk space for it makes the limit 60 s, as it was.
An old read of a hot page would walk back through an hour of records on the main loop, so every 256th record of a page is a checkpoint.

Beyond that, a snapshot is [pinned](pinned_snapshots.md).

## What failed

- Dense redo first went to a delta file as well once its materialization was three times late. An overloaded node is always late, so loading 1.5 GB
  wrote 1.1 GB of deltas too. That rule now applies only while some copy has a long job.
- Held redo was first flushed by age alone. A volume that cannot be opened would then move all of its redo out of the WAL within two minutes,
  after which no prefix of the log could be recovered. It is now flushed only while a writer is connected.
- With files of 2 MiB and a disk reserve of that order, no step of materialization fitted, and a full node stayed full. Files must be no larger than the
  smallest WAL files, which the tests' small options had not followed.

## A restart

`node_benchmark --rows-per-page 2 --update-bytes 32 --restart`, with 40 copies whose page files have as many images as real ones. One run each. A node listens after the recovery and at most 1 s of loading deltas.

| Machine | Pages | WAL | Recovery | Deltas in memory | Loading them |
|---|---|---|---|---|---|
| Busy | 1,000,000 | 106 MB | 0.38 s | 63 MB | 0.11 s |
| Busy | 4,000,000 | 134 MB | 0.56 s | 497 MB | 0.62 s |
| Idle | 3,000,000 | 129 MB | 0.55 s | 340 MB | 0.44 s |

Extrapolated from the first two rows, with all of the difference put down to the pages, 52,000,000 pages take 3.4 s, so a node with 400 GB listens and votes after about 4.4 s, besides its calls to etcd. That is a long extrapolation,
and a WAL of 1 GiB would add up to 3 s. Deltas load at 0.85 GB/s on the main loop, so with 16 GiB the last copy serves reads only after about 20 s more. With one thread, the target of 5 s was therefore **met for votes at best, and missed for reads**.

### On several threads

Each copy's page indexes and delta files are now read on a transfer loop. The deltas go into a private index, which then replaces the copy's, so the main loop only allocates blocks. One run each.

| Machine; threads | Pages | WAL | Recovery | Deltas in memory; on disk | Loading them |
|---|---|---|---|---|---|
| Idle; 1 | 3,000,000 | 90 MB | 0.46 s | 892 MB; 514 MB | 1.06 s |
| Idle; 8 | 3,000,000 | 137 MB | 0.43 s | 1,067 MB; 615 MB | 0.32 s |
| Busy, with a shared disk; 4 | 1,500,000 | 110 MB | 0.34 s | 379 MB; 218 MB | 0.18 s |
| The same | 6,000,000 | 137 MB | 0.58 s | 1,651 MB; 955 MB | 1.34 s |

A run with 9,000,000 pages on the idle machine exceeded its time limit while it created them. In the steady state a node has at most 2.8 records for each page, so one with 400 GB has 9.2 GB in memory and 5.3 GB of files.

- With eight threads, 3.3 GB/s gives 2.8 s, and 5.1 s for 16 GiB. The recovery is mostly the WAL, and the indexes of 52,000,000 pages add about 0.5 s (calculated from 3.1 s on one thread). That is about 4 s, or 6.
- The two busy rows extrapolate to 10 s: 8 s for the deltas, and 2 to 3 for the recovery.

**What stands in the way** is the disk: 6.1 GB in 4.5 s needs 1.4 GB/s, and 16 GiB of redo needs 2.4. The idle run read 1.9 GB/s. To read less, a miss would have to find its page's records without loading them all, and they
are in hundreds of files in LSN order. That needs an index in each file and a read of several for each miss, so it was not built. Meanwhile other copies serve the reads.
