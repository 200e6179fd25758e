# A dead node counted as up while another node listened on its address

**Found by.** An independent, model-run test of the core, on the unchanged programs of 0.2.0.

**Symptom.** A wiped node's entry was replaced by a new node with the same host and port. The dead node stayed `up`, its
copy stayed `filling`, and with a site down writes were refused although two nodes were spare.

**Cause.** The controller took any reply from an address for that node's. A copy that a live node does not report counts
as filling, which never expires.

**Fix.** `NodeStatus` names its node, and `ClusterState::RecordReply` treats another name as a refused connection. That
also covers the survey that `hexad status` makes without a controller. Incarnations would not do: a node may have
registered a new one that the controller has not read yet.

**Why no commit is at risk.** The node becomes unreachable, and never lost, so the trusted read quorum (I6) does not
shrink.

**Tests.** `NodeAddressTest.DeadNodeIsReplacedWhileAnotherListensOnItsAddress`, which failed before the fix.

**Cost.** One more field in each status reply. A node of 0.2.0 sends no name, and is still taken for the one that was
asked.
