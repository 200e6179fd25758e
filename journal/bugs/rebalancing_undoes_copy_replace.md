# Rebalancing undid `hexad copy replace`

**Found by.** A lead of an independent, model-run test of the operator's tools, then reproduced in the controller's unit tests.

**Symptom.** Within seconds the segment had a copy on the same node again, if no other move had restored the balance first.

**Cause.** The move left that node the least loaded, and nothing recorded why.

**Fix.** The membership lists the last six nodes that an operator has vacated, and rebalancing skips those for this segment.
Repairs and drains may still use them.

**Test.** `ControllerTest.RebalancingDoesNotReturnCopyToNodeThatOperatorVacated`, which failed before.

**Cost.** A new field in `Membership`, without effect on quorums. A controller of 0.2.0 drops it at its next change.
