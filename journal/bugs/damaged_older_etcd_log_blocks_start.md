# Some damage to an etcd member's files was not detected

**Found by** an independent, model-run test of etcd's members with damaged files.

**Symptom.** A member exited at every start, and never counted as lost, if an older log file had a zeroed block, or a database page had a
wrong overflow count or keys out of order.

**Cause.** The check did not compare the checksums across log files, and did not examine those two properties of a page.

**Fix.** It does now.

**Test.** The script of this name and `disks/malformed_etcd_database_is_not_detected`, which failed before.

**Cost.** More work in the check before a member starts. It was not measured.
