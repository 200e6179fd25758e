# A controller or server that returned did not report lost commits

**Found by** a review of the fix of `commits_during_etcd_outage_vanish_silently`.

**Symptom.** All disks were restored from snapshots, and the volume opened while the controllers and a replica were down. They knew of later
commits, but `hexad status --wait` passed after their return.

**Cause.** Only a recovery asked the witnesses.

**Fix.** A controller compares its record with the volume's cuts for each status, and keeps a lost LSN when the record is replaced. A server
whose position a cut has voided sends it to the controllers before it restarts. A server that has restarted knows nothing, and neither may a
deposed writer that has not yet read the cut. A recovery still does not read the backup, which logs the rollback and keeps those commits
restorable.

**Test.** `quorum/returning_process_hides_lost_commits`.

**Cost.** Format: `WitnessRecord.lost_lsn`. After a deliberate rollback the report stays until the file `witness` is deleted.
