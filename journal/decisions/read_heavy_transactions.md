# Transactions with many reads: sysbench and TPC-C

**Problem.** At 09a20cf6, sysbench's `oltp_read_write` ran at 0.62 times PostgreSQL with 32 clients, and 0.84 with 256. The targets are 1 and 2. TPC-C, whose target is 2, had no benchmark.

**Choice.** Probes start at least 200 µs apart, a watermark's mutex spins, and the rounds' loop has a short time slice. Their effects add up to between -3% and 7%, or 3% on average. **The targets stay missed.**

## The cause

Each figure is one run of 2 s at 09a20cf6, on an idle 32-core virtual machine with one disk and 12 nodes.

| sysbench, transactions/s | 32 clients | 256 clients |
|---|---|---|
| Hexad | 3,885; 3,539 | 6,576; 7,373 |
| with 24 session threads, instead of 12 | 3,635 | 6,338 |
| with no polling in the servers | 2,666 | 7,299 |
| on tmpfs | 4,729 | 6,818 |
| PostgreSQL | 6,222 | 7,809 |
| with TLS, as Hexad always has | 4,950 | 6,958 |

At 32 clients a transaction takes 8.2 ms, against PostgreSQL's 5.1. TLS costs PostgreSQL 1.3 ms, and [14 rounds](ordinary_applications.md#what-stands-in-the-way-of-sysbench) cost Hexad 2.3.
A round needs four replies that follow the request, and Hexad stayed behind even without rounds, so equality would need both stale reads and a client without TLS.

At 256 clients the machine is full. The writer takes 11 cores, or 85 µs for each statement, against 141 µs in PostgreSQL's six servers. Nodes and replicas take 4.7 cores, and sysbench itself 9.1, or
69 µs for each statement, against 40 without TLS. At twice PostgreSQL's rate, sysbench alone would take 21 of the 32 cores.

The guess that scans, sums, sorts and `DISTINCT` were slow was wrong. They use the single-table plans. On four busy cores the writer's time is 49% kernel. Of the rest, TLS has 34%, executing
statements and commits 35%, and receiving probe replies 6%. The allocations of `DISTINCT`, the sorter and the output buffer are 3% of the user time, and were left alone. `documents`, `orders` and `cards` have
equally flat profiles.

TPC-C needed no new SQL. With one client on those cores, a statement without a round takes 0.04 to 0.18 ms, as in PostgreSQL, and the join of Stock-Level 0.8 ms against 1.7. One with a round takes 0.32 to 0.52 ms,
against 0.07 to 0.16. A New-Order has about 22 of those, and holds its district's lock through all but one. A Payment holds its warehouse's through three to five. The rounds' loop took 32% of the writer's time.
With 8 clients and 2 warehouses on tmpfs there, where nothing polls, Hexad did 362 transactions/s and PostgreSQL 1,072.

## Each change alone

Commit 946c3e31 has seven switches. Its `bench/variants.py` sets them once a second in a running cluster, in a two-level factorial design of 16 runs, so each effect compares 8 s with 8 s.
Effects are in percent, on the idle machine, and those under about 3 are noise. The last column is the mean of 26 such designs on four busy cores, where nothing polls.

| Switch | sysbench: 32 | 256 | Withdrawals: 32 | 256 | TPC-C: 32 | Busy cores | Verdict |
|---|---|---|---|---|---|---|---|
| None, in transactions/s | 4,033 | 7,961 | 10,921 | 54,778 | 3,176 | | |
| Probes at least 200 µs apart, instead of 100 | +4.1 | +0.4 | +2.0 | -1.8 | +2.3 | | **Kept**. It also sends fewer messages. An [earlier run](ordinary_applications.md#each-change-alone) at 8 clients lost 1% |
| Spinning for a watermark's mutex | +1.6 | +3.3 | -0.4 | -0.5 | +1.0 | | **Kept** |
| A short time slice for the rounds' loop | +1.3 | -0.1 | +0.1 | -0.6 | +0.6 | +1.2 | **Kept**, as the log's loops have it. The gain is not established |
| A reply's sender runs before the loop's other sessions | +0.9 | -1.2 | -2.6 | +0.9 | +1.0 | +2.7 | Not worth a second task order |
| `LoopBalancer` fills polling loops to 30%, instead of 60% | -2.8 | +0.1 | -2.1 | +2.9 | -8.0 | | The guess that requests queued behind each other was wrong |
| A loop that is preempted for 20% of its polling stops for 200 ms | -3.7 | -1.4 | +1.1 | +0.9 | -7.5 | | It gains nothing on a full machine |
| Session loops do not poll for expected work | -27.7 | +2.0 | -19.6 | -3.0 | -22.3 | | So polling is worth a quarter at 32 clients, and costs nothing measurable at 256 |

TPC-C at 256 clients averaged 4,744 transactions/s and reached 6,078. Its effects are void: pgbench was still preparing statements in the design's first second.

The first version of the sender's priority stopped TPC-C twice. A lock waiter that its timer resumes runs outside any task, so the priority task that it posted waited for the loop's next task, and all other sessions waited for its lock.
That cause is inferred: a counter showed 163 such posts in a minute, and no run stopped after the fix.

## The result

[docs/performance.md](../../docs/performance.md#a-round-trip-for-each-statement) has the figures. Those of 946c3e31 have the three kept switches on, and the sender's priority. They were measured before that commit was rebased, with the profile-guided build.
A noisier run at 09a20cf6 had given `documents` 0.92 and 1.84, `queues` 0.95 at 32 clients, and `orders` 1.62 at best, so no single run shows those targets firmly met. The pipelined ledger starts no probes; the cost of the spinning mutex to it was not isolated.

Between sites, a round is a network round trip, and withdrawals reach 0.6 to 0.9 times PostgreSQL.

The 100-key ranges and point reads that docs/sql.md listed at 2.1 to 2.6 times PostgreSQL preceded the rounds, so they were removed; `scripts/bench sql` has not been run since.

Untried: probes as authenticated datagrams, which would save TLS records and TCP; and starting the round when the request arrives, which can save at most the execution, about a tenth of a read.
