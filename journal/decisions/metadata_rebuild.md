# Rebuilding etcd from the storage nodes

**Problem.** Five lost etcd disks lost the volume, although every page survived. The plan was: nodes store their memberships; a rebuild takes each segment's
newest, needs a read quorum of it in which every copy is unverified, and leaves a joint membership joint. Reasoning it through found four holes in that plan.

| Hole | Example | Answer |
|---|---|---|
| A read quorum can agree on an outdated membership | a0, a1 and b0 are down and replaced. Site c and b1 are then destroyed, and the three return. They are all copies that are not lost, and the nodes that know better are down | Every node of the cluster answers or is declared lost. `StaleCopiesDoNotMisleadIt` |
| A joint membership may have ended unseen | The writer reads a change before the nodes get it, and then commits on the new set alone. Recovery under the joint one reads only the old set, and the controller may revert to it | One plain set of voters: the union. Any write quorum of either set is one of the union |
| Even the joint membership may be unknown | Step 3 of a change needs only three copies, which may all be lost. A new voter then holds a commit, and believes that it is a learner | Learners with records join the union |
| A commit can be in a segment that no node knows | With the log segment, a commit needs no data node | The log copies name their highest segment, and servers mirror the segment count |

## Rejected

| Option | Why |
|---|---|
| Step 5 of a change waits until a write quorum has stored the joint membership | The end of the change stays unknown. A further step for that has the same doubt, as long as it can be reverted |
| The writer sends each membership on its append streams | It makes an acknowledgement imply the stored membership, but puts a rule on the commit path for a case that the union covers |
| A joint membership that needs read quorums of both sets, and is never reverted | With a site and a node lost, neither set has a write quorum, and no learner can join |
| A generation field beside every revision | Six places compare revisions. Adding the generation to the revision's upper bits, in one wrapper, changed none of them |
| Raising the nodes' epoch as the fence | A node in a raised epoch would skip a cut that only a later report shows. The fence is a metadata position that only the next generation contains |
| Nodes read the users from etcd | A storage certificate could then read verifiers, and 600 nodes would poll them |
| Restart markers as evidence that a copy is verified | A marker counts only with the run id in etcd |

Running processes restart, because a rebuilt membership may have a lower epoch than one that only they have seen.

## Checks

`RebuildUnderFaults` destroys etcd just after a change of a membership or an epoch, amid the simulator's faults, together with as many disks as the fault model allows.
It interrupts the command, and crashes nodes during it. `RebuildPlanTest` explores random histories of membership changes that the nodes have seen only in part, and
checks that every trusted read quorum of the result has every commit. It refuted the first version in 66 of 30,000 histories: a lost learner had been a voter
already, and the union lacked it. Five of six voters were then a quorum, without the only intact holder of a commit. So a union without a lost voter gets one.
