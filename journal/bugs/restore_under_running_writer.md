# A writer that outlived a restore of every disk made the intact log unusable

**Found by** an independent, model-run test that followed the runbook on real processes.

**Symptom.** Every storage disk is restored from one snapshot while the writer runs. After a restart of the writer, `hexad recover --accept-data-loss`
refused, because "some pages may be stored beyond the first missing record". The same restore with the writer stopped opened at the snapshot.

**Cause.** The writer's frames raised each node's minimum read point above its SCLs, and recovery searches for a prefix only from there. Log nodes
that kept their disks reported that point too.

| Option | Verdict |
|---|---|
| A node reports the lower of that point and its SCLs, and records which chunks end a transaction | Too late. A snapshot under load ends in a partial batch or transaction, and the nodes have stored its pages by then |
| An unverified copy stores nothing beyond the points that it started with | It cannot catch up with more than its memory, and a copy of an idle segment is verified at once |
| The writer sends no read points to a node that connects unverified, until every data segment has since answered at its PGCL | Chosen. The restored nodes stay as they would with the writer stopped, and no format changes. A rebooted node gets its first read points up to 0.5 s later |

A node without a full copy now reports no minimum read point to a recovery, since it stores no pages.

**Tests.** `RestoreUnderRunningWriterKeepsThePrefix` and `RestoreBesideRunningLogNodesKeepsThePrefix` restore a snapshot from the middle of a
transaction of several batches. `test_writer_that_outlives_the_restore_leaves_the_prefix_usable` uses real processes.
