# A missing log object stopped the backup for good

**Found by** an independent, model-run test of backup and restore.

**Symptom.** After the loss of a recent log object and a restart of the controllers, nothing was archived again.

**Cause.** A hole was an error for every archiver, and only a term wrote the catalog that would pass it.

**Fix.** After two collection periods in which no archiver has written, one creates the next log number with a whole catalog, and then a
checkpoint. A checkpoint alone could fork the log, since two archivers may write different ones. The catalog is what the store yields, not
what the archiver remembers, which would delete the old backup when a lost mount returns.

**Test.** `backup/missing_log_object_stops_backup.py`, `ContinuesAfterALogObjectThatIsMissingOrDamagedAtARestart`, and lost objects in
`BackupUnderFaults`.

**Cost.** The log is spooled during those ten minutes. Format: a log object may hold a catalog.
