# The manual said that an outage does not count towards the retention

**Found by** an independent, model-run test of the backup's fixes.

**Symptom.** With the only server paused for longer than `retention`, the earlier points expired once it resumed.

**Cause.** An archiver counts all the time of its term. The sentence, written with the fix for `fast_clock_expires_whole_backup`, said more,
and was never released.

**Fix.** The manual now says that time counts while an archiver runs. Every point is still kept for `retention`, as 0.3.0 promises.

**Test.** None, as the behavior is unchanged.

**Cost.** None.
