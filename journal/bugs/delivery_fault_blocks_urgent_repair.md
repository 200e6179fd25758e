# A delivery fault of the only spare node blocked an urgent repair

**Found by.** An independent, model-run test of repairs, on the unchanged programs. It was a regression from
[the detection of delivery faults](node_with_mtu_fault_is_never_replaced.md).

**Symptom.** The writer could not reach one node. Another node of that site and a second site then failed, and nothing committed for 60 s.

**Cause.** A circular wait. The fault lasted as long as the writer, and kept the node from taking a learner. With three copies, no replica
had every quorum, so the writer did not yield.

**Fix.** If a voter is down, lost or failed, a node with a fault is the last choice for its replacement. The learner stays until a preferred
node is free, and is promoted once it has caught up. Such a node does not replace a voter that only has a fault itself, or copies would
move back and forth. No commit is at risk: only the choice of learners changes, and no condition of steps 3 to 5.

**Tests.** `core/delivery_fault_blocks_urgent_repair` and `PlanningTest.NodeWithDeliveryFaultReplaces...`.

**Cost.** A learner may wait on a node that cannot fill it, while no other node is free.
