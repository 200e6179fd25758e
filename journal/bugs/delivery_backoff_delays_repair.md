# A past delivery fault delayed repairs for minutes

**Found by.** An independent, model-run test of repairs, on the unchanged programs. It was a regression from
[the detection of delivery faults](node_with_mtu_fault_is_never_replaced.md).

**Symptom.** After three short faults of its link from the writer, the only spare node of a site took no repair, although it was healthy
and segments had four live copies.

**Cause.** During its backoff of up to 8 min, a node was eligible only for urgent repairs.

**Fix.** It is also eligible, after the other nodes, for the replacement of a missing voter, and for a move that ends a refusal of commits.

**Tests.** `core/delivery_backoff_delays_repair` and `PlanningTest.UrgentMoveUsesNodeInDeliveryBackoff`.

**Cost.** If the fault persists, the copy is moved again later. The backoff still delays other moves and log-only copies.
