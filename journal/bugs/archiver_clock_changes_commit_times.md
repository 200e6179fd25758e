# An archiver with a slow clock changed the times of commits

**Found by** an independent, model-run test of backup and restore.

**Symptom.** With the active archiver two hours behind, all commits of its term got one time, and a restore had a later `DELETE`.

**Cause.** The encoder capped each seal time at the archiver's clock plus an hour, and substituted that clock where a time was unknown.

**Fix.** The encoder takes no clock. The cap had protected retention, which now has a time of its own (fast_clock_expires_whole_backup.md).

**Test.** `backup/archiver_clock_changes_commit_times.py` and `WrongClockTest`.

**Cost.** None.
