# With a site down, moving a stalling node's copy removed its cover

**Found by** an independent, model-run test of [the fix for crash loops](crash_looping_node_is_never_replaced.md).

**Symptom.** With four nodes a site and a site down, a full copy's node was paused for 6 s in every 9 s. After five stalls the controller
removed both log-only voters of its site, and the next stall stopped commits until the new copy was complete. 0.2.0 kept committing.

**Cause.** One log-only voter made way for the new copy. The other was then on the site's only spare node, which the planner keeps
free for a repair.

**Fix.** An existing log-only voter stays while the site has a full learner, or a log-only copy is evicted for one. That learner is the
repair for which the node would be kept. If it is dropped, the voter leaves as before.

**Why no commit is at risk.** The planner only omits a removal.

**Test.** `RepairTargetTest.LogOnlyVoterCoversStallingNodeDuringItsMove`, which failed before the fix.

**Cost.** None known.
