# A void VDL blocks the recovery after an accepted loss

Beyond the fault model, with the log segment. Found by a variant of `AcceptedLossTest` with a failover within 300 ms of the accepted cut, in 9 of 388 seeds.

The accepted cut keeps a log tail, so `log_start_lsn` is below it. A node then returns with a VDL that the cut voids. Recovery ignores that VDL, and until
some node has heard one of the new epoch, it may start below what the copies still have. Every attempt then fails with "cannot read the tail".

| Path | Fix |
|---|---|
| The peers adopt the void VDL and minimum read point by gossip. That hides their own VDL, and data copies materialize past the start | Ignoring a void VDL in `EpochState::AdvanceReadPoints` made the 9 seeds pass |
| The returned log copy has trimmed to a base between the start and the cut, so it is not reset. Recovery reads from it as the highest copy | That change does not help. A log copy that has missed the loss is reset if its base is above `log_start_lsn` |

**Test.** `ReturnAfterTheCutDoesNotBlockAFailover` failed on 12 of 12 seeds, also with only the first change.
