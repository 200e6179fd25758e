# A rebuild took a controller's cut of an abandoned history

**Found by** an independent, model-run test of the fix for `rebuild_revives_absent_commit`.

**Symptom.** After a rollback of the nodes and etcd, a later rebuild voided acknowledged commits, and every node refused to start.

**Cause.** Two starts from one snapshot open the same epoch at the same LSN. `HaveSameCuts` compared only those, so a controller's record of
the first start passed as a continuation of the second.

**Fix.** It also compares each cut's random id. A node's check of etcd uses the same function. A writer that keeps its epoch through the
rollback, as in a restored memory image, needed [another fix](rebuild_takes_cut_after_writer_kept_epoch.md).

**Test.** `backup/rebuild_takes_cut_of_abandoned_history`.

**Cost.** None.
