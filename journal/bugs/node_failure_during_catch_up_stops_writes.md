# The controller stopped writes when a node failed while a site caught up

**Found by.** An independent, model-run test of quorums and repair, on the unchanged programs of 0.2.0.

**Symptom.** Commits continued on log-only voters for 10 s. Then the repair removed both of a site's log-only voters,
and every commit waited for the lagging site. With three nodes a site, the repair waited for `replacement_delay` while
nothing committed.

**Cause.** The planner took every copy that answers for one that can commit.

**Fix.** `SegmentHealth::SelectAcknowledging` omits copies that lag or are exhausted. While the old set accepts writes
and can commit, a joint membership is published, and kept, only if the new set can too. The planner then removes one
log-only voter, whose step 4 counts the other. A repair starts at once if commits need the missing copy. The lag samples
now survive a failover, except for LSNs that a cut voids, so the planner and `hexad status` see a lag right after one.

**Why no commit is at risk.** Steps 3 and 5 and all read quorums are unchanged, and a revert is always safe. Step 4
counts log-only voters in the same kind of change as before, one that only removes log-only voters. Which copies answer
or lag was never part of that argument.

**A first version was incomplete.** It fell back only on removing a single log-only voter. A segment with a dead voter,
an exhausted one and a complete learner then never promoted the learner, since that change also removed the log-only
voters. The planner now tries the change without those removals. The rule also applies only while the old set has four
live full copies, as writes are refused otherwise.

**Tests.** `RepairProgressTest.NodeFailsWhileSiteCatchesUp`, which failed before the fix with three and four nodes a
site. Random seeds have the fault `BlockCatchUp`.

**Cost.** A node that is briefly down while two other copies lag is replaced sooner. A controller knows of no lag for
its first second or two, and reverts a harmful change only then.
