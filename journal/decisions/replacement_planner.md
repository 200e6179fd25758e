# A planner that stores its operations

**Problem.** The planner counted voters and learners in each site, and remembered nothing. Each fault had added a mask and a special case:
`PlanFullCopies` had 17 masks and four ways to move a learner. Seven expected failures had one cause, the lack of a history. A stalled learner
returned to its node, and in one simulator seed a restarting node cost a segment 161 memberships in 30 s.

**Design.** Each full voter gets a priority from one ordered list (`Replacement.Priority`). In that order, each operation takes the best learner of its site, or
places one. So a higher priority preempts a lower one without a further rule. The membership stores, for each such voter:

| Field | Use |
|---|---|
| `priority` | A move continues after its cause has gone, and a voter's return counts as a cancellation |
| `cancellation_count` | The third replacement marks its voter as retiring, so a return no longer cancels it |
| `stalled_nodes` | Placement prefers nodes with fewer entries, and the progress timeout doubles with each |

The records are written only with a membership that changes anyway, and end with their voter. `membership_change.cc` only copies them.

**Why it converges.** A learner moves only to a node with a strictly lower (impaired, stall count, fallback rank). Only a missed deadline raises a rank, and
repeated misses on a node double its timeout, up to 16 times. `ConvergenceTest` draws lasting faults for every node, and bounds the learners and memberships of 20 minutes.
It found one exception. If the only spare node is draining or low on space, it keeps a learner only while writes are refused, so each restart of a voter costs two memberships.

**Progress** is a new highest byte count of a transfer, or a fetched chunk, of any copy on the node. Copies queue behind each other, so a
deadline for each copy would move healthy ones. A transfer that fails and repeats the same pages is no progress.

| Rejected | Why |
|---|---|
| A stored target for each operation | The learner that catches up first should replace the worst voter, so the pairs would be recomputed anyway |
| A stored deadline | Controllers share no clock. A successor starts the timeout again |
| Never cancelling a replacement | A reboot during a site outage would move all 400 GB of its node |
| A deadline for rebalancing | Its record ends with the move, so the next one would choose the stalled node again |
| Discarding the last log-only voter of a site, to free its node | With a site and a node down, the other voters are no read quorum. That case stays a known issue |

**Size.** The replacement logic has one path to start a learner and one to move it. The file had 518 lines before, 546 at first, and has 511 now. The last step removed no rule.
It computes the retiring, faulty and growth-blocking members once, and shares four selectors with the other files of the controller, which grew by about as much.

## Log-only voters that cannot catch up

With three full copies left, a log-only voter that is behind every retained log has no base to jump to. The planner removed one to free its node, but step 4 then waited for the
other voter of that site to reach the highest SCL, which it never could.

Step 4 exists for the records whose quorum counted a leaving voter. A verified voter that has installed the joint membership has acknowledged nothing above its SCL
under the old one. So if a change only removes log-only voters, their highest SCL bounds the target, and the one with the lowest SCL can always leave.
`SegmentModel` has the step, and loses a commit if the leaving voter may be unverified.

## The stalled learner beside the last log-only voter

Site c is down, b2 is dead, the learner on b3 is stalled, and b4 holds site b's second vote. Nothing was built, because no change of the planner alone is safe:

| Option | Obstacle |
|---|---|
| Remove the voter on b4, or discard its copy | Site b then has one vote, so site c alone is a read quorum, and it lacks the commits of the outage |
| First add a log-only voter on b3 | Its start point needs a write quorum of full copies. It could take over b4's, but b3 is the node that cannot fetch or store |
| Put the learner on b4 beside that voter | A node, its WAL and its append streams identify a copy by its segment |
| Let the voter on b4 fetch pages, and then call it full | The best option. It changes the manifest, the meaning of a copy's base during the transfer, and the writer's count of full copies |
