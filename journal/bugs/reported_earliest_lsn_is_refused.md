# `backup status` reported LSNs that could not be restored

**Found by** an independent, model-run test of backup and restore.

**Symptom.** Once retention applied, a restore to `earliest_lsn` was refused.

**Cause.** The horizon was a time. It raised the time of a range's first point, but not its LSN.

**Fix.** The horizon is a point: the last expired end of a log run, or of an input of a merged one. The status and the restore use the same ranges. Rounding up to
the next run would have given up as much as 17 minutes of the retention.

**Test.** `backup/reported_earliest_lsn_is_refused.py`. The simulator restores the first LSN of every range.

**Cost.** The store keeps up to one more log run. Format: `Catalog.horizon`.
