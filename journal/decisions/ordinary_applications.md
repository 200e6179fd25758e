# Where a transaction with a round trip for each statement spends its time

**Problem.** After the [work on rounds](leadership.md#rounds-for-ordinary-applications), a withdrawal still ran at 0.8 times PostgreSQL's rate at 8 and
32 clients. The rounds were blamed. That was wrong: with no rounds at all, which is unsafe, the rate was still only 0.80 and 0.93 times PostgreSQL's.

**Method.** Commit 5a0afed8 times each stage, and switches variants in a running cluster (`bench/variants.sh` there). An idle virtual machine with
32 cores of AMD Zen 3, one virtio disk with ext4 and no journal, and 12 nodes. Each figure is one run of pgbench for 2 s. Equal variants differ by up to 5%,
and clusters by up to 10%.

## The stages

Means in µs. "After" has full zero-filling and polling on the whole commit path.

| | 8 clients: before | After | PostgreSQL | 32 clients: before | After | PostgreSQL |
|---|---|---|---|---|---|---|
| Transactions/s | 2,464 | 3,556 | 3,352; 3,432 | 7,994 | 11,292 | 9,968; 10,774 |
| `BEGIN`, which waits for nothing | 143 | 114 | 116; 129 | 161 | 126 | 150; 145 |
| A `SELECT`; there are three such statements | 404 | 291 | 169; 186 | 469 | 355 | 224; 212 |
| of which its round | 191 | 154 | | 276 | 222 | |
| of which the probe's round trip, with four sends of 11 µs | 132 | 118 | | 155 | 139 | |
| `COMMIT` | 1,885 | 1,136 | 1,581; 1,462 | 2,278 | 1,419 | 2,172; 1,966 |
| of which the wait in the server | 1,710 | 994 | | 2,100 | 1,262 | |
| A batch's first record waits for the seal | 452 | 226 | | 964 | 573 | |
| From the seal to the last quorum | 1,182 | 735 | | 1,332 | 879 | |
| A frame's round trip, on any node | 885 | 622 | | 944 | 711 | |
| of which the WAL write | 626 | 467 | | 695 | 572 | |
| of which the wait for the previous write | 37 | 82 | | 22 | 57 | |
| Waking a session after a round or a commit | 32 | 11 | | 44 | 20 | |

The limit is five statements and a commit at PostgreSQL's 120 µs, three probes of about 60 µs, and one WAL write of 430 µs: 1.3 ms, against 3.2 before and 2.2 after.
PostgreSQL syncs twice in sequence, on the primary and then on the standbys, so a commit that syncs once can win back what the rounds cost.

A block trace showed that nearly every WAL write was followed by a write of its inode. Groups are padded to 4 KiB, so 800 syncs a second outgrew the
2 MiB/s at which the next file was zero-filled, although they carried almost no redo.

## Each change alone

| Variant | 8 clients | 32 clients | Verdict |
|---|---|---|---|
| None | 2,356; 2,367; 2,464 | 7,842; 7,782; 7,994 | |
| No rounds (unsafe) | 2,684 | 9,266 | The bound on any further work on probes |
| The threads that send redo poll | 2,537 | 9,148 | **Kept** |
| Session threads poll | 2,595 | 8,629 | **Kept**, during a commit |
| Four batches in a commit's latency, instead of two | 2,588 | 8,365 | **Kept** |
| Nodes poll for their WAL writes | 2,418 | 8,491 | It gained nothing beside the others, and takes 12 cores |
| Polling threads call `sched_yield` | 2,396 | 8,054 | It cost a hot row 10% |
| A completed batch wakes the sealer | 2,441 | 7,573 | No gain |
| Probes on the threads that send redo; on one for each site | 2,780; 2,495 | 8,681; 8,043 | The first only made those threads poll. Beside polling, it lost 9% at 32 |
| Session threads balanced to 30% utilization | 2,466 | 8,246 | No gain beside the others |
| The WAL is fully zero-filled; the rows below have this too | 2,591; 2,610; 2,763 | 9,101; 8,987; 8,908 | **Kept**, for small groups |
| Four batches; eight | 2,981; 3,032 | 10,265; 10,398 | |
| WAL writes on a thread pool, instead of io_uring | 2,633 | 9,123 | No gain |
| All polling; the rows below have this too | 3,365; 3,556; 3,728 | 11,399; 11,292; 11,635 | |
| Probes at least 100 µs apart, instead of 50; 200 µs | 3,616; 3,566 | 12,124; 12,465 | **Kept** at 100: 11,000 probes a second queued behind each other |
| One site gets its frames up to 4 ms later | 3,736; 3,544 | 11,854; 12,141 | Not kept. It saves syncs only on a shared disk, and any slow node then delays a commit |
| With log nodes | 4,079 | 13,232 | Six syncs for a batch, instead of twelve. They are the default only from 30 nodes |

Polling and more batches cost cores and syncs, which the pipelined ledger needs: shorter intervals [raised its p99](session_loops.md#tried-with-no-gain).
So `BatchPacer` enables both only for a *latency-bound* load: over 400 batches a second, commits under 4 ms, and under 250,000 records and 64 MiB a second.
Such a load occupies the threads that send redo, which are a quarter of the writer's cores, or three with log nodes.

Starting a round when the request arrives was not built. It would overlap only the execution, about 20 µs of 300, and would probe for statements that need no round.

## Which results need a round

No further one was exempted. A probe must reach a set of nodes that every successor's fence meets, and a successor may lack any three of a segment's six, so
four is the least. A row that the transaction has locked and read may have been changed by a successor since, so `UPDATE ... RETURNING` keeps its round.

## Waiting for the row's last change, not the leaf's

Locking a row counted as observing the last commit to its leaf. Any later reply with rows then waited for that commit to be durable, which takes about 1 ms
against a round's 0.2. The last leaf of an ascending key and the first of a queue always have such a commit. So a read after an insertion waited
for an unrelated commit, and so did every `SKIP LOCKED`.

| Option | Verdict |
|---|---|
| Compare the row with its durable version | Exact, but it rolls the leaf back for each lock, also in transactions that read nothing |
| Record every commit in the 1,024 words for unchanged rows | A further shared cache line for each row change |
| **Record it in the lock's shard**, whose cache line the release holds anyway, and take the lesser of that and the leaf's | Chosen. Both are upper bounds, so no reply waits longer than before |

A tree that was ever written without row locks, as a non-unique index is, keeps the leaf's bound.

`SKIP LOCKED` also met the rows that other workers had just deleted, whose locks are released before the commit is durable. It now skips a row that such a
commit has changed, as PostgreSQL does because the lock is still held there, and observes nothing.

## What stands in the way of sysbench

`oltp_read_write` has 14 reads in a transaction. Before these changes, one run each:

| | 32 clients | 256 clients |
|---|---|---|
| With rounds | 3,703 | 7,879 |
| Without (unsafe) | 5,079 | 8,787 |

At 256 clients the 12 session threads of a local cluster were 85% busy, which is 65 µs for each statement, while PostgreSQL may use every core. On a busy machine the writer's profile was 47% kernel,
12% OpenSSL and 30% Hexad's own code, with no function of that above 1%. Twice PostgreSQL's rate would need over 20 cores for the writer, beside the client and the nodes.

At 32 clients a statement takes 315 µs even without rounds. The probable cause is that `LoopBalancer` fills threads to 60%, where a request waits about twice
its own service time. That is cheaper than a wake-up only for short statements. A target that falls as statements get longer is untried, and so is counting a round that began
during a long statement.

## The result

Commit 8d655c04 also has other work on the writer. Withdrawals reach 1.05, 1.10
and 2.40 times PostgreSQL. The gain of waiting for the row instead of the leaf was not isolated, and neither was the cost of these changes to the pipelined ledger, which is not latency-bound.
The lines of `documents`, `payments` and the outbox were lost from that run's output.

Three figures are below those of the [earlier single run](leadership.md#spreading-a-probe-over-several-loops) on another machine: at 256 clients, `orders` has 1.80 for 2.16, `cards`
1.73 for 2.08, and sysbench 0.82 for 0.87. That may be noise, or a cost of polling and of more batches when the machine is nearly full, as the latency-bound mode counts records and
not idle cores. Alternating runs with that mode disabled would tell.

The [next entry](read_heavy_transactions.md) tried that, and the balancer's target.
