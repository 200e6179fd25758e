# In a site outage, a crash loop restarts the move off its node (open)

**Found by** the simulator, seed 31027164 (1 of 100,000).

**Symptom.** Site c is down, and a1 crashes about every half second. After 30 s, one of 12 segments still has a full voter on a1, and has had 161 memberships.
No commit is lost.

**Cause**, from the log. A log-only voter leaves a2 to make way, and a2 gets a full learner. The next membership drops that learner and another log-only voter, and
both log-only voters then join again. Why the planner drops the learner was not traced. The seed also fails without the move of stalled learners. It passes on
61b6ab2, whose planner is otherwise the same, but whose timing differs.

**Fix.** None was tried.

**Test.** KnownIssue.CrashLoopRestartsMoveInSiteOutage runs that seed, so a change of timing can end its failure without fixing the bug.
