# Three restored disks, or `declare-lost` after a restore, lost commits silently

**Found by.** `quorum/late_position_no_longer_detects_rollback`, and a review of the recovery.

**Cause.** Only the storage nodes knew how far the log had reached.

**Fix.** etcd [records the commit LSN](../decisions/commit_lsn_in_etcd.md), and recovery opens no shorter log without consent.

**Test.** That case, and `DataLossTest`. **Cost.** None on the commit path.
