# A change of the URL sent snapshots to the old store

**Found by** an independent, model-run test of backup and restore.

**Symptom.** After `local up --backup NEW_URL`, the status showed restorable points whose snapshots were missing.

**Cause.** A node that had not restarted uploaded to its own URL, and the archiver believed its report.

**Fix.** The archiver opens the run's first and last object in its own store before it accepts the report.

**Test.** `backup/changed_url_splits_snapshots.py`.

**Cost.** Two reads for each snapshot. The rejected uploads stay in the old store. Not timed.
