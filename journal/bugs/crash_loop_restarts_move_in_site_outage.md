# In a site outage, a crash loop restarts the move off its node

**Found by** the simulator, seed 31027164 (1 of 100,000).

**Symptom.** Site c is down, and a1 crashes about every half second. After 30 s, one of 12 segments still has a full voter on a1, and has had 161 memberships.
No commit is lost.

**Cause.** A node that stays up for `replacement_delay` (100 ms in this seed) has its failures cleared, so it seldom counts as being in a crash loop. With a
site down, each crash gives its voter a learner at once, and each return drops that learner before it has caught up. The log-only voters that made way then join again.

**Fix.** The membership counts the cancellations, and the third replacement is final ([design](../decisions/replacement_planner.md)).

**Test.** `RepairTargetTest.ReplacementOutlastsRareRestartsWithSiteDown`. Its node stays up for twice `replacement_delay`, and in its control for less than that.
