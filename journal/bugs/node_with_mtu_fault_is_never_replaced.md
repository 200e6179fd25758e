# A node that answered polls but received no redo was never replaced

**Found by.** An independent, model-run test of the core, on the unchanged programs.

**Symptom.** One storage node dropped incoming packets over 1,400 bytes, and a site failed. Writes were still refused 60 s later,
beside an empty spare node. In one run the writer had lost its role, and its successor's recovery waited for the same node. A repair
that chose such a node as its target never ended either.

**Cause.** The controller judged a node only by its polls, which are small.

**Fix.** `DeliveryHistory` records a *delivery fault* after 10 s of one of three failures: the writer lists the node as unreachable,
the node does not catch up at all, or it installs no membership. The writer's list alone is not enough: a recovering server has
none, it omits learners, and a node leaves it whenever it answers a small frame. [The protocol](../../docs/protocol.md) has the conditions
and the effects.

Against needless replacements:

- Each failure counts only while other nodes of the same site do not have it. A fault of the writer, the controller or a link
  affects those too.
- The 10 s restart with any success, after 5 s without an observation, and, for the writer's list, in each volume epoch.
- A node without copies shows no fault, so a backoff keeps them from returning to it at once.

Marking the node as silent was rejected. It would leave read quorums that changes need, and alter the counts by which controllers
preempt each other, which [went wrong before](mtu_fault_at_controller_prevents_repair.md).

**Why no commit is at risk.** The copy is never marked lost, and counts in every quorum until step 5. The fault only decides which
changes start, and which joint memberships are reverted, which is always safe.

**Tests.** `core/node_with_mtu_fault_is_never_replaced` and `core/spare_node_with_mtu_fault_blocks_repair` failed before. In
`PlanningTest`: `VoterUnreachableFromWriterIsReplaced...`, `VoterThatBlocksRecoveryIsReplacedUnlessItAdvances` and, against needless
replacements, `FaultAtWriterReplacesNoVoter`, `StatusOfFormerWriterReplacesNoVoter` and `FailedCopyIsNoDeliveryFault`.

**Cost.** With a site down, writes resume at least 10 s later than for a silent node. A node whose fault has ended takes no ordinary
copy, [except a repair](delivery_backoff_delays_repair.md),
for 30 s to 8 min, unless it is restarted, and only the controller's log names the fault. While a fault lasts, rebalancing tries
the node again after each backoff. The history is in each controller's memory. No format changes.
