# A node that crashed after every start kept its copies

**Found by.** An independent, model-run test of quorums and repair, on the unchanged programs of 0.2.0.

**Symptom.** After 23 crashes in 75 s, the copy's SCL had not moved and the segment had no learner.

**Cause.** Replacement needed `replacement_delay` of continuous downtime, and any reply reset that. A learner was also
dropped at the node's next start.

**Fix.** `FailureHistory` counts a node's failures, including restarts between two polls, until it has stayed up for
`replacement_delay` with no copy lagging. Three or more, over at least `replacement_delay` (`stall_timeout` for
silence), are a crash loop. The node's copies then move as from a node that is low on space, its learners survive its
starts, and it gets a new copy only if a repair has no other node. A whole site's outage clears the counts. Catching up
alone does not: with a site down, a node that catches up after every start still refuses writes after every crash.

**Why no commit is at risk.** The copy is never marked lost or failed, so the trusted read quorum does not shrink (I6),
and it votes until step 5.

**Tests.** `RepairProgressTest.CrashLoopingNodeIsReplaced` and
`ReplacementOutlastsRestartsOfCrashLoopingNodeWithSiteDown`, and
`RepairTargetTest.NodeThatRestartsButNeverCatchesUpIsReplaced`, which all failed before the fix.
`RepeatedRollingRestartsReplaceNothing` checks the opposite. Random seeds have `CrashRepeatedly` and
`RequireRelocationWithSiteDown`.

**Cost.** A node that an operator restarts three times in quick succession may lose its copies to others, and gets
copies back by rebalancing. The counts are in each controller's memory.
