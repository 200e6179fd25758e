# A few seconds with a fast clock expired the whole backup

**Found by** an independent, model-run review of the backup's retention.

**Symptom.** One site's clocks were eight days ahead for a few seconds. No earlier point could be restored afterwards.

**Cause.** The horizon was the newest seal time less the retention, and never falls.

**Fix.** The ends of each log run have a retention time, which advances by the lesser of the writer's wall clock and the archiver's
monotonic clock. The horizon, trimming, pins, merges and the age of snapshots use only that. In older objects it equals the seal time.

**Test.** `review/fast_clock_expires_whole_backup.py`, `WrongClockTest`, and `CheckHorizon` in every simulated check of restores.

**Cost.** Time without an archiver's term does not count, so the store keeps more after an outage. Format: `LogPoint.retention_time_us`. Not
timed.
