# A backup without its newest log objects passed as intact

**Found by** an independent, model-run test of the earlier reports.

**Symptom.** With the newest log objects deleted, `backup verify` passed, and a restore had 1 of 100 rows.

**Cause.** The listing's highest number was taken as the end.

**Fix.** The active archiver saves its newest log number in etcd. `backup verify`, `backup status` and every archiver require that object. A
restore has only the store, and still cannot tell; a marker in the store would be lost with the same incomplete copy.

**Test.** `reports/restore_ignores_missing_newest_objects.py` and `ContinuesAfterALogObjectThatIsMissingOrDamagedAtARestart`.

**Cost.** One etcd write a second. With etcd down, both commands wait 2 s for it. Format: the key `/hexad/backup_head`. Not timed.
