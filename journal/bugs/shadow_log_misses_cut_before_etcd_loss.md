# The simulator's shadow log missed a cut, and reported a correct page as wrong

`RebuildUnderFaults.LosesNoCommit/2` failed with a page at LSN 2/39, where the shadow log expected 2/42. The server had published a cut at 2/41, and the last acknowledged commit was 2/37, so the page was right.

**Cause.** The shadow log read a cut from etcd when it first needed it. Here etcd was emptied in the 0.5 s between the cut and the promotion's first read, so the void record still counted.

**Fix.** `RebuildOperator::StartEmptyEtcd` lets the shadow log read the cuts first. The check, the seed and the timing are unchanged: the seed's trace is identical up to the former failure.
