# A learner that could not fill was never replaced

**Found by** an independent, model-run test of storage nodes and repair.

**Symptom.** A spare node answered polls and installed its memberships, but could not connect to its peers, dropped their large packets, or had no
free inodes. Its learners stayed empty although another node of the site was free. After the loss of a site and a node, every write got 57P03.

**Cause.** No timeout applied to a filling learner. A delivery fault for gossip needs a lagging voter.

**Fix.** For each empty learner, the controller adds up the time in which its node runs no transfer, and resets it when the node fetches chunks.
After `stall_timeout`, and at least 10 s, the learner moves to another node, if there is one. No stored data is discarded, and a learner counts in no
quorum. A log-only voter makes way under the same checks as for any relocation. A delivery fault was not used, because it would also replace the node's
healthy voters. A learner that only serves rebalancing stays, because rebalancing would choose the same node again.

**Tests.** `StalledLearnerTest`, `core/learner_without_peers_blocks_repair`, `core/learner_with_mtu_fault_blocks_repair` and
`quorum/learner_without_inodes_blocks_repair`.

**Cost.** Such a repair takes about 30 s longer than an ordinary one. If no spare node can fetch, an empty learner moves every 30 s.

**What remains.** An independent, model-run test of the fix showed the last four of these on real processes. Each has a
`KnownIssue` test of the planner. No fix was tried for them.

| The learner stays if | Cause |
|---|---|
| It has stored some pages | Only empty learners move, so that no work is discarded |
| Its node has many empty learners, whose transfers fail | Only polls without a transfer count. With 21 learners, writes were refused for the whole 120 s of the test |
| The other node holds the site's last log-only voter | The remaining voters cannot complete its removal |
| The other node is draining | `PlanFallbackReplacement` moves the learner back at once |
| `hexad copy replace` asked for it | The planner treats that move as rebalancing |

The controller does not remember the node, so by reading, a learner can also alternate between two faulty nodes that placement prefers to a third.

The [progress deadline](../decisions/replacement_planner.md) has since replaced this fix. Only the case of the last log-only voter remains.
