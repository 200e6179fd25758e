# A writer that outlives a restore of every disk makes the intact log unusable (open)

**Found by** an independent, model-run test that followed the runbook on real processes.

**Symptom.** Every storage disk is restored from one snapshot while the writer runs. `hexad status` says that writes are accepted, but commits
hang. After a restart of the writer, `hexad recover --accept-data-loss` refuses, because "some pages may be stored beyond the first missing record".
None is, and the same restore with the writer stopped opens at the snapshot.

**Cause.** The writer's frames raise each node's minimum read point above its SCLs, and recovery searches for a prefix only from there. Log nodes
that keep their disks report that point too.

**Fix.** None was built. A node could report the lower of that point and its SCLs, but it cannot tell whether its last chunk ends a transaction.

**Test.** `test_writer_that_outlives_the_restore_leaves_the_prefix_usable` is expected to fail.
