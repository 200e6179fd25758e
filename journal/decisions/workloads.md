# Workloads other than the plain ledger

All figures are from a 32-core virtual machine that other work kept at a load average of 30 to 160. Throughput on it varied
threefold between identical runs, so changes were judged by CPU time, by profile shares and by counts. CPU time is itself
inflated on a busy machine: compare only within a row. No figure here shows whether a throughput target is met.

**Wrong guess:** that running both databases under the same background load makes the ratio fair. With the kernel's
autogroup scheduling, each PostgreSQL backend is a session with a CPU share of its own, and a Hexad server has one share
for all its threads. On a busy machine the peer therefore gets many times the CPU.

## Data ten times the cache

A cache of 64 MiB, 810 MB of pages, uniform keys and a unique index on random keys: 1.3 to 1.5 misses for each row change.
The disk does 63,000 to 110,000 random reads/s at about 20 µs of kernel time each, so direct reads cap this workload below
85,000 row changes/s.

| Finding | Change | Effect |
|---|---|---|
| Only primary keys were prefetched, so each idempotency key missed alone, under row locks. Each reply was copied under the page reader's mutex | Prefetch unique keys too; copy outside the mutex | Measured together, alternating, 192 connections, load 33 to 43: 33,500 and 34,500 to 41,700 and 37,500 row changes/s; writer CPU 81 and 75 to 70 and 68 µs per row; p50 58 and 56 to 35 and 39 ms; but p99 114 and 121 to 327 and 359 ms |
| 33% of the storage nodes' CPU was submitting direct reads, part of it blocked on the device's queue | Servers' reads go through the kernel's page cache (`use_page_cache`) | Storage CPU 124 to 83 µs per row, and 17,000 to 26,000 row changes/s; one run each, at a load of 110 to 135, with a cache that was still filling |
| Each read was its own submission | Reads yield once, and share one | Not measured alone |
| 1.092 requests per read (load 70), because latency bursts outran the hedge delay's estimate | A budget of 3 hedges for 100 reads | 1.029 (load 130); one run each |

The worse p99 in the first row is probably eviction: 192 transactions hold about 3,000 of the 7,600 frames, a page survives
for about 70 ms, and a commit that finds one gone loads it again. With 512 connections p99 was 4.3 s before any change. The
scenario therefore opens one connection for each 512 KiB of cache. Limiting the transactions in flight by the cache size
would be the server-side fix; it is not built.

## Reads

| Finding | Change | Effect |
|---|---|---|
| An index range looked its rows up one at a time: 30% of the profile was stalls in descents | Prefetch up to 64 rows at a time; `Get` reuses the prefetched leaf | Writer CPU for a range of 100 rows: 127, 127 and 101 to 111, 100 and 99 µs, alternating |
| A point read costs three system calls, and 61% of its profile is in the kernel | None | Without polling (`max_spin_duration=0us`), 24 and 31 µs instead of 35 and 36 µs, at about the same rate. Polling stays, for machines with idle cores |

## Bulk loads

`COPY` of 1,000,000 rows (190 MB) and `CREATE INDEX` on an integer; writer CPU in three alternating runs.

| Change | Before | After |
|---|---|---|
| `PutNew` skips the write set's hash table (16% of the index build's profile) | 1.38, 1.18, 1.32 s | 1.05, 1.25, 0.98 s |
| The commit reserves its redo buffer (`COPY`) | 6.2, 5.1, 4.1 s | 4.7, 4.1, 4.2 s; peak memory unchanged |
| `COPY` does not rewrite fields without escapes (3.6% of the profile) | | Not measured alone |
| Not kept: mimalloc's huge pages (`COPY`, two runs) | 5.7, 4.9 s | 4.1, 4.9 s |
| Not kept: mimalloc's decommit delay at 5 s (`COPY`, two runs) | 5.7, 4.9 s | 4.6, 5.2 s |

`COPY` remains the largest gap. The writer's memory peaks at 1.6 GB, since the rows exist in the write set, as cells, as redo,
in the log's buffers and as pages, and the first touch of that memory is the top item of the writer's and the nodes'
profiles. Parsing, committing and replicating also run one after another, where PostgreSQL overlaps them. Closing the gap
needs pages that are logged before the commit, which the redo-only design does not have.

## 5,000 connections

With Zipf keys in a closed loop, nearly all sessions queue on a few locks. The queue was a list, searched under the shard's
spin lock. As a tree, waiting and releasing fell from 5.5% and 6.9% of the writer's profile to 1.6% and about 2%. The effect on
throughput was lost in the noise: 53,000 and 156,000 before, 51,000 and 98,000 after, at a load of 130 to 150.

## Settlement

Each statement of a pipelined batch is too short to yield, so a window of 1,000 kept its loop from the online sessions. A
transaction now yields every 128 statements. Found by reading the code; the effect was not measured.

## The load generator

libpq's SCRAM looks SHA-256 up in OpenSSL 3 for each of 4,096 iterations, under one lock, and 32 threads connected at once.
Each thread now has its own library context. Opening 512 connections went from 11.5, 10.6 and 8.9 s of CPU to 5.5, 5.0 and
5.7 s. The rest is the 10 ms that libpq 15 needs for each login.

Under load, 49% of the generator's CPU is in the kernel, 20% in OpenSSL, 15% in libpq and 7% in its own code. Nothing was
changed: the remaining gain needs a client that is not libpq.

## Beside PostgreSQL

`scripts/bench sql --duration 3`, once, at a load of 90 to 135, for 100,000 and 1,000,000 rows. The rates favour PostgreSQL
for the scheduling reason above. CPU is for each row or transaction, in all processes; Hexad's includes TLS and idle processes.

| Workload | Hexad's rate over PostgreSQL's | Hexad's CPU, µs | PostgreSQL's CPU, µs |
|---|---|---|---|
| `COPY` | 0.71, 0.67 | 19, 23 | 9.5, 9.6 |
| Index build | 0.18, 0.67 | 11, 3.1 | 1.5, 1.4 |
| Full scan | 1.44, 1.21 | 0.34, 0.24 | 0.20, 0.27 |
| Point read | 0.31, 0.33 | 40, 51 | 24, 30 |
| Primary key range | 0.55, 0.44 | 64, 87 | 83, 90 |
| Index range | 0.29, 0.42 | 133, 139 | 85, 140 |
| sysbench `oltp_write_only` | 1.40, 1.13 | 785, 1,018 | 1,182, 1,347 |
| sysbench `oltp_read_write` | 0.52, 0.51 | 2,139, 2,416 | 2,669, 2,725 |
| pgbench | 12.3, 2.85 | 1,605, 1,068 | 9,610, 1,913 |
