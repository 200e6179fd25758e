# The writer and the replicas on the log segment

**Problem.** Every commit waited for a quorum of every segment that its batch touched. On one idle machine with 32 cores, 12 nodes committed
1,067,000 row changes/s and 600 nodes 155,000 to 224,000. [The manual](../../docs/log_segment.md) has the design, and
[another entry](log_copies_and_recovery.md) the log copies and recovery. This one has the choices on the servers.

## One writer for two paths

`LogWriter` had one mutex for sealing, acknowledgements, admission and status. It is now `RedoBuffer` with a `BatchEncoder`, `BatchPacer`,
`WriteAdmission` and `ChunkReplicator`. The log path adds a second replicator and a `Distributor` between the two. Each replicator has its own lock, and
the log's streams share a loop with the sealer, so the data nodes' acknowledgements never delay a commit.

The distributor decodes the log batches again, although the sealer had the records. Building chunks in the sealer would save that, but compressing
thousands of them at a mark would stop commits for that long. A successor needs the decoding path anyway.

## The tail index

| Question | Options | Choice |
|---|---|---|
| When is a batch indexed? | At its commit; or at the first read that needs it | At the read. A cached workload pays for a pointer. The cost: a rare miss indexes all that is not yet readable |
| What does a replica require of a copy? | The exact chunk end, which needs the marks; or the LSN of the segment's last record | The record's. An SCL is a chunk end, so the two are equivalent, and a replica needs to know nothing of marks |
| What does a new replica get? | An attachment once the readable LSN has passed the commit LSN; or the index's batches | The batches. Waiting is simpler, but no replica could start while the log has no quorum for the mark |

Positions from another server are merged and never lowered, unless a cut voids them. For that to be safe, the writer raises them only at a
transaction's end: a void position would otherwise hide committed records that the index has dropped.

A successor behind the start catches up from merged chunks, which overlap the log batches in its backlog. A replica that resumes there
gets both, so it skips a chunk's records up to the last log batch.

## Backpressure

The design had tight limits normally, and loose ones "while any segment has at most four voters that answer and have caught up". But four copies define VDL,
so whenever VDL is the bottleneck the other two tend to lag and that condition holds. Both limits now always apply, each to its own point. If all copies are
equally slow, the readable LSN lags too and the tight limit binds. What is lost: with two fast copies and four slow ones, the writer holds 1 GiB instead of 64 MiB.

A node's queue could take every pending chunk at a reconnection while those were at most 8 MiB. They now come in pieces, which is each node's window.

## Spares

The design feeds them once a batch has waited 20 ms. A large commit always has such batches in its window, and would cost nine copies instead of six. So the
trigger is 20 ms without a completion. [A later change](log_distribution.md#spares) narrowed it.

## Checks

`LogPathTest` has a scenario for each rule that the design's model omits, and `tests/simulation/mutations/bugs.toml` plants eight bugs in this code. Random seeds
find four of them, and scenarios the others. 240 seeds missed the absent mark before a large transaction.
[A later entry](log_segment_mutations.md) completes both lists.

## Measurements

One otherwise idle virtual machine with 32 cores, data on tmpfs, TLS on, one replica, 13 million cached accounts through the proxy, 6 s for each load, every load verified.
Three clusters of each version, alternating with 9943ee9; each had two loads at the fixed rate. The host took more CPU time away in the first runs than in the last.

| | 9943ee9 | With this change |
|---|---|---|
| 600 nodes, 250,000 row changes/s offered: thousands achieved | 144, 155; 152, 129; 213, 202 | 250, 250; 250, 251; 250, 248 |
| The same: p99, ms | 1,409 to 4,027 | 10.0, 19.5; 45, 115; 12.2, 10.5 |
| 600 nodes: capacity, thousands | 155, 101, 207 | 422, 379, 417 |
| 12 nodes without log nodes: capacity, thousands | 760, 1,029, 1,118 | 799, 1,043, 931 |
| 12 nodes: p99 at 250,000/s, ms | 27, 18; 6.3, 5.7; 6.0, 6.6 | 7.5, 7.9; 6.6, 5.9; 5.5, 6.9 |

So 600 nodes hold the rate, but miss a p99 of 10 ms, and reach 36% to 53% of the capacity of 12 instead of 70%. At the fixed rate the data nodes used about 10 cores, the log nodes
under one, the sealer's loop 0.5 and the distributor 0.2. At capacity the machine was not full, and the limit has not been found. The same runs injected a failover and a site outage, but
during the load's warm-up, so those pauses are unmeasured.

## Not built

- A successor that reads only the log above its own position.
