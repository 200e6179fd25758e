# A rebuild took an abandoned cut after a writer had kept its epoch

**Found by** reading [an earlier fix](rebuild_takes_cut_of_abandoned_history.md).

**Symptom.** A paused writer continued after a rollback of the nodes and etcd. A later rebuild voided its 200 commits, and every node
refused to start.

**Cause.** Both histories then have the same cuts up to that epoch, ids included, so a controller's later cut passed as a continuation.

**Fix.** Each node reports its VDL, and the rebuild ignores a controller's cuts if they void one without consent. No cut of the true history
does. Asking the controllers only after the loss of three nodes was rejected: a node on an old disk does not count as lost. By reading, a
commit that no node's VDL covers yet is not protected, and an abandoned cut beyond the end of the log is still taken.

**Test.** `backup/rebuild_takes_cut_after_writer_kept_epoch`.

**Cost.** Protocol: `DiskReport.durable_lsn`.
