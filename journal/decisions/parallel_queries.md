# Month-end reports on several threads

**Problem.** A statement ran on one thread, and PostgreSQL gives a large scan three processes. On a busy machine, 3,000,000 entries of
`scripts/bench reports` took 0.9 s for the trial balance, 0.6 to 1.0 s for the join, and 1.8 s for the running balance.

## One thread

The profile of the trial balance had two faults. `amount > 0` compares numerics of different scales, which went through arbitrary-precision integers
and took 30% of the time. Scales are now aligned in 128 bits. The compiler had also hoisted the hash and the division for a memory partition
out of their condition, so every row paid for them.

## Several threads

| Option | Cost |
|---|---|
| Column vectors on one thread | A second implementation of every function |
| Helper fibers on the session threads | A report would delay the commits of every session on the writer |
| Workers that share one plan | Each expression keeps its last result, which is what makes one thread fast |
| **Workers that each plan their own copy** | Chosen. Each builds its own hash tables for a join, within its share of the work memory |

The aggregation decides when it opens: the first table's inner nodes show whether the range has 512 leaves, and give about 64 subranges, which the workers
take in turn. So there are still no statistics, and a small query pays for one descent and for a copy of its clauses. Each worker has a transaction
of its own at the session's snapshot, and merges its groups into the session's at the end. If a worker lacks memory, the session's thread starts again, with its
partitions. The threads serve one query at a time, because concurrent reports already use several session threads.

The sort for a window uses the same workers. Each sorts its chunks and hands them to the session's sorter, without a copy. The merge, the window
and everything above them stay on the session's thread.

## Each change's gain

3,000,000 entries on four cores of a machine at a load average of 100, with four workers. The versions alternated, and each cell has three runs, in seconds.

| Version | Trial balance | Daily join | Running balance |
|---|---|---|---|
| 09a20cf6 | 0.75, 0.74, 0.43 | 0.73, 0.80, 0.63 | 1.82, 1.57, 1.96 |
| The two fixes for one thread | 0.49, 0.54, 0.53 | 0.67, 1.05, 0.81 | 2.05, 2.04, 2.12 |
| Parallel aggregation | 0.20, 0.31, 0.29 | 0.40, 0.37, 0.34 | 1.93, 1.84, 1.67 |
| A prefetch in the sort's merge | 0.24, 0.26, 0.30 | 0.43, 0.37, 0.49 | 1.14, 1.74, 1.70 |
| Parallel sort | 0.26, 0.18, 0.28 | 0.36, 0.27, 0.47 | 1.28, 1.51, 1.60 |

The last two rows are within the noise, so the session thread's CPU time was measured too, twice for each. The prefetch did not change it for the running
balance (1.73 and 1.79 s, then 1.92 and 1.70), and the parallel sort lowered it to 1.16 and 1.31 s. What remains is 0.4 µs for each row, most of it in
encoding and decoding the row for the sort, the window's buffer and the group key. Giving each worker whole partitions would divide that too.

Beside PostgreSQL on the same four cores, before the parallel sort, with 2,000,000 entries and a fifth of the work memory for Hexad (one run): 0.34 s
against 0.39 s, 0.38 s against 5.58 s, and 1.63 s against 4.48 s. With a cache of 16 MiB the reports took 1.62, 0.90 and 1.60 s. The ledger's
p99 beside them was 0.92 times that without, but both were over 100 ms.

## 10,000,000 entries

Commit e294406d with three workers, on its writer, and one PostgreSQL server with two workers and a `work_mem` of 256 MB. They alternated on four cores of a machine
at a load average of about 200. The reports and the load are those of `scripts/bench reports`.

| Seconds | Trial balance | Daily join | Running balance |
|---|---|---|---|
| Hexad | 0.78, 0.98, 0.80 | 1.29, 1.45, 1.02 | 5.01, 4.13, 3.30 |
| PostgreSQL | 2.13, 1.43, 1.48 | 19.96, 16.43, 15.09 | 16.54, 13.06, 12.39 |
| Hexad with a cache of 64 MiB | 3.32 | 3.77 | 5.21 |

PostgreSQL's plan for the join was not examined. The only run of the scenario on an idle machine was stopped after 170 s, before it printed the reports' times.
It had measured the [commit latency](../../docs/queries.md#plans).
