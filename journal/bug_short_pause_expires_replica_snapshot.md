# A pause of 4 s expires a replica's snapshots

**Found by** an independent, model-run test of replicas.

**Symptom.** After a replica was paused for 4 s, its open transaction failed with 72000 at a snapshot age of 10 s. `max_snapshot_age` was 60 s.

**Cause.** The writer ignores the oldest snapshot of a replica that has not reported for 3 s, and the minimum read point never falls.

**Fix.** A silent replica's last report counts for `max_snapshot_age`, unless its address refuses connections. This depends on
[the limit on held redo's disk space](bug_silent_replica_fills_disks_and_refuses_writes.md). Without that, the first attempt (2b73126) made
nearly full disks refuse writes, and was undone.

**Tests.** The script of this name, which failed before, and `PausedReplicaHoldsTheReadPointForMaxSnapshotAge` and
`ExitedReplicaReleasesTheReadPointEarly` in `ReplicaProgressTest`.

**Cost.** After a replica's machine fails, storage holds redo for up to 60 s, as it does for an open transaction.
