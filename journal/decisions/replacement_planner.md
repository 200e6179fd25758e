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

**Size.** The replacement logic has one path to start a learner and one to move it. The file is no shorter, because the rules for disk space and log-only voters remain.
