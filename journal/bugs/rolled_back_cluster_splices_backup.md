# A rolled-back cluster spliced two histories in its backup

**Found by** an independent, model-run test of backup and restore.

**Symptom.** After all disks and etcd returned to a copy, a restore had rows of both histories, and `backup verify` passed.

**Cause.** Such a cluster opens the same epochs again, and the archiver resumed by LSN alone.

**Fix.** Each cut has a random id, which log entries and the servers' positions repeat. If a fresh read of etcd lacks the cut of the
backup's end, the next entry begins a new history. The former one stays in the catalog until it expires, since the backup has the only copy
of its commits. A plain gap cannot express this, because the LSNs fall. Raising the volume's epoch above the backup's would have ended every
session, and a new directory would have escaped retention.

**Test.** `backup/rolled_back_cluster_splices_backup.py` and `RollbackTest`, which also keeps controllers running through the rollback.

**Cost.** An archiver writes redo of a new epoch only after reading its cut from etcd, which takes up to 0.25 s. Format: `Cut.id`, `cut_id`,
`former_histories`. Not timed.
