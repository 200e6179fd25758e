# A pause of 4 s expires a replica's snapshots

**Found by** an independent, model-run test of replicas.

**Symptom.** After a replica was paused for 4 s, its open transaction failed with 72000 at a snapshot age of 10 s. `max_snapshot_age` was 60 s.

**Cause.** The writer ignores the oldest snapshot of a replica that has not reported for 3 s, and the minimum read point never falls.

**Tried, in 2b73126 and again in 65dc7f7:** a silent replica's last report counted for `max_snapshot_age`, unless its address refused
connections. The script passed. But storage then held redo for 60 s in every silent site outage. The first time,
[that refused writes](silent_replica_fills_disks_and_refuses_writes.md) on nearly full disks. The second time, held redo was given up before such a
refusal, but an independent, model-run test found three more faults:

- Held redo filled the learner of an urgent repair, and writes stayed refused (`quorum/silent_replica_blocks_urgent_repair`).
- It exhausted the one node with a small disk, so a later site outage refused all commits (`quorum/silent_replica_exhausts_one_node`).
- Nodes of 0.2.0 do not report the space of held redo, so the first refusal returned during an upgrade.

Those are worse than a read's 72000, so the change is undone.

**Fix.** With [delta files](../decisions/delta_files.md), a silent replica's last report counts for 15 s, and only while every node reports that
it has the memory and disk space for a long snapshot. Otherwise it counts for 3 s as before.

**Test.** The script of this name in `tests/cases/replicas`, now with a pause of 10 s, and the two cases above.
