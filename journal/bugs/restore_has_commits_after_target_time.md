# A restore to a time had commits that began later

**Found by** an independent, model-run test of backup and restore.

**Symptom.** After a failover to a lagging replica, a restore to a time before a `DELETE` had that `DELETE`.

**Cause.** The successor reads the missing redo from the storage nodes, which have no seal times. The encoder gave each such commit the
previous time plus 1 µs.

**Fix.** A point has its seal time or none. An entry records every span of untimed points, and no time within one is restorable. An LSN in
it is, if it is a stored point, and so is the latest point. Storing seal times on the nodes would close the gap, but adds bytes to every
commit.

**Test.** `backup/restore_has_commits_after_target_time.py`, `RefusesTheTimesOfCommitsThatASuccessorReadFromTheNodes` and `LogEncoder`. The
simulator's check had excused such commits, and no longer does.

**Cost.** A crash of the writer under load usually leaves a gap as long as the failover, and fires `HexadBackupGap`. Format: several spans
in an entry, and points with time 0. Not timed.
