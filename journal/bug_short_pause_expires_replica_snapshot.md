# A pause of 4 s expired a replica's snapshots

**Found by** an independent, model-run test of replicas.

**Symptom.** After a replica was paused for 4 s, its open transaction failed with 72000 at a snapshot age of 10 s. `max_snapshot_age` was 60 s.

**Cause.** The writer ignored the oldest snapshot of a replica that had not reported for 3 s, and the minimum read point never falls.

**Fix.** A silent replica's last report counts for `max_snapshot_age`. When its stream ends, the writer connects to it once. If that is
refused, the process has ended, and the 3 s apply as before. Redo pressure still shortens either time. The minimum read point only
stays lower than before, so no commit is affected (I5).

Not fixed: a new writer does not know the previous one's replicas, and waits 3 s for them, as `docs/storage.md` says. Waiting longer would
hold back materialization after every failover.

**Test.** `ReplicaProgressTest.PausedReplicaHoldsTheReadPointForMaxSnapshotAge` and the script of this name in `tests/cases` failed without
the fix. `ExitedReplicaReleasesTheReadPointEarly` covers the exception.

**Cost.** After a replica is paused or cut off, or its machine fails, storage holds redo for up to 60 s instead of 3 s, as for a long query.
