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
