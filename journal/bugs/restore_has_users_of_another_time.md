# A restore had the users of another time

**Found by** an independent, model-run test of backup and restore.

**Symptom.** Changes of users while no controller ran were dated to the start of that outage. On an idle volume they were up to a second
late.

**Cause.** The archiver dated a change by its own position at the previous read of etcd, and saw only the sum of several changes.

**Fix.** Each change writes, in the same etcd transaction, the previous record, the lease's commit LSN and the command's time. The archiver
undoes these to get every intermediate set. The LSN decides; the time only orders a change and a target between the same two commits, so a
wrong clock errs by at most that interval.

**Test.** `backup/restore_has_users_of_another_time.py` and `DatesEachChangeOfUsersThatNoArchiverSaw`.

**Cost.** Format: the key `/hexad/user_changes`, with the last 100 changes, which only servers, archivers and operators may read;
`UserSet.time_us`. Not timed.
