# A switchover succeeded and kept the drained log nodes in use

**Symptom.** In the promise check (`--log-nodes`, seed 540105, on a busy machine), `hexad node drain --log-nodes` and `hexad switchover` both succeeded.
The log nodes then lost power, and every write was refused until they returned. No commit was lost.

**Cause.** A successor stops using the log segment only if its kept log is empty. The old writer waited 300 ms for that, the same as for a commit's
quorum. But no commit waits for distribution, so it can lag by seconds, and at 600 nodes a mark and a node's turn alone take 250 ms.
The command looked only at the successor's role.

| Option | Verdict |
|---|---|
| The check repeats the switchover | Rejected. The runbook names one |
| The writer waits without a limit | Rejected. It refuses writes meanwhile, and a stalled data node in a site outage holds VDL back |
| **It waits 3 s, and the command fails if the log nodes are still in use** | Chosen. Other switchovers do not wait |

**Tests.** `LogPathTest.SwitchoverWaitsForLateDistributionToEndTheUseOfLogNodes` fails with 300 ms, and `test_switchover_fails_if_drained_log_nodes_stay_in_use` covers the command.
