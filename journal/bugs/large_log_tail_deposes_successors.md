# A large log tail deposed every successor

At 600 nodes and 600,000 row changes/s, with a site cut off and data nodes stalling in turn, VDL stopped for 22 s. The
undistributed redo reached `max_undistributed_bytes` (1 GiB). Two bugs turned that backpressure into an outage of minutes.

## The writer yielded

After 6 s at the limit it set `is_write_blocked` in its lease. In an outage a replica "could commit" with two data copies,
so it requested a switchover, and inherited the same backlog.

Now the writer refuses writes as before, with a message that names the cause, and keeps its role. It still yields if a
segment lacks its reachable copies, or if pending redo does not reach two copies. The cost: a writer that alone cannot
raise VDL, although every node answers it, is no longer replaced automatically. No such fault is known.

Test: `StalledDistributionCausesNoSwitchover`. `WriterIsBlockedOnceBackpressureMakesNoProgress` required the lease's
flag in this very situation, and now requires the refusal within the same time.

## Successors deposed each other

The first guess was that rivals claim during the 7 to 22 s of reading the tail. They do not: the lease is renewed
meanwhile. Each claim came 1.5 to 1.8 s *after* the read, or 3 to 4 s after the promotion. The recovery shares its loop
with the lease's renewal, and the logs show that loop silent for up to 6 s. What it executes or waits for was not profiled.

Now `writer_timeout` doubles, up to 16 times its value, with each epoch used by successors that neither committed nor
distributed their inherited log (`CountFailedEpochs`). A first failover is unchanged, and a commit resets the count.

- Counting only claims that did not open the volume, as `RecoveryMonitor` does, misses the silence after the promotion.
- Counting every short term would slow down each of several ordinary failovers within ten minutes.

Tests: `SuccessorsThatPause*StopDeposingEachOther`, which model the silence as a pause of 4 s. Not repeated at 600 nodes.

## The read

| Option | Verdict |
|---|---|
| Open at the readable LSN, and read the rest afterwards, as the design proposed | Not built. A replica does not know the exact chain ends there, and the tracker, the log's resends and admission all need the batches in order |
| Read from several log nodes at once | Not built: the successor's link still needs seconds |
| **Replicas retain the log above VDL** | Built. The writer's heartbeat carries VDL. The log copies still decide the cut, so no quorum rule changes. A replica can use 1 GiB more during a stall, as it would as the writer |
| The same, with VDL in the lease | Rejected: every replica would grow by 1 GiB while etcd is down |

The recovery also concatenated the whole tail on the lease's loop, split it again, and decoded it twice. It now makes each batch once, and yields after each MiB.

| A kill during a stall in an outage, one run each | Reading the tail | The pause |
|---|---|---|
| 30 nodes on four busy cores, 840,000 records: before; after | 687; 185 ms | 1.26; 0.95 s |
| 600 nodes on an idle machine of 32 cores, 10 s at 250,000 row changes/s: after | 233 ms | 0.52 s |

That is about 90 ns for each record, or 1 s for 1 GiB (calculated), against 7 to 22 s. What remains is decompressing and decoding on one thread. A replica could keep each batch's
previous chunk ends as it applies it, at a cost on every commit.

Test: `UndistributedLogTest.ReplicaRetainsItAndReadsNoneInItsRecovery`. A successor that attached after VDL had stopped still reads everything (KnownIssue.FailoverReadsWholeUndistributedLog).
