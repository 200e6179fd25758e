# A pause of 4 s expires a replica's snapshots

**Found by** an independent, model-run test of replicas.

**Symptom.** After a replica was paused for 4 s, its open transaction failed with 72000 at a snapshot age of 10 s. `max_snapshot_age` was 60 s.

**Cause.** The writer ignores the oldest snapshot of a replica that has not reported for 3 s, and the minimum read point never falls.

**Not fixed. Tried, in 2b73126:** a silent replica's last report counted for `max_snapshot_age`, unless its address refused connections. The script
passed. But storage then held redo for 60 s after any replica's machine failed, and on nearly full disks
[that refused writes](bug_silent_replica_fills_disks_and_refuses_writes.md). That is worse than a read's 72000, so the change is undone. It can return
once held redo cannot make a node low.

**Test.** The script of this name in `tests/cases/replicas` is expected to fail.
