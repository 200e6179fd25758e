# With log nodes and a site down, a slow data node blocked all writes

**Found by** an independent, model-run test of outages, which limited one disk to 0.5 MB/s of reads and 2 MB/s of writes.

**Symptom.** VDL fell 30 s behind, and after 45 to 90 s all writes got 57P03. The controller replaced nothing.

**Cause.** The controller measured lag against the durable part of the SCLs. With a site down, VDL waits for all four remaining copies, so the
slowest never lagged. A delivery fault also required that no copy of the node advanced, and an overloaded node admits some redo.

**Fix.** `LagTracker` also samples the highest SCL of each segment. With the log segment, a node has a delivery fault once for 10 s one of its full
voters has lacked redo that the other one of its site had a second earlier, and that has no write quorum. Its copies are then replaced like those
of a silent node. This guides planning only: the copy votes until the membership change has completed. The controller's log names the node.
The refusal and `hexad status` still do not.

The simulator then showed a second cause. The learner's page transfer ended at the lowest page base, which was the slow node's, and only that node still
had the chunks above it. Asking the peers with the highest SCL first therefore did not help. A copy now leaves a voter that is being replaced as failed
out of a transfer that has two other sources, unless a transfer has failed, and asks it last for redo.

**Test.** `OutagePauseTest.NodeThatDelaysVdlInAnOutageIsReplaced`, in the simulator. The script that found it needs cgroup v1 and three minutes.

**Cost.** During a site outage, a node that needs over 12 s to catch up gets a learner beside it, which may prove unnecessary. Not timed.
