# Of two concurrent switchovers, one only timed out

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** One command waited 30 s and reported its successor's role, although a third server had become the writer.

**Cause.** `SwitchWriter` did not notice that its request's epoch had ended. At its timeout it also cleared the request in etcd, whoever had made it.

**Fix.** Once the successor follows a later epoch, the command looks for that epoch's writer, and fails with its name. It clears only a request that it
last read as its own. The servers are unchanged, so no commit is at risk.

**Test.** `operator/superseded_switchover_waits_for_timeout` fails without the fix.
