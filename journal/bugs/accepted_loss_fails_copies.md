# An accepted loss of commits failed every copy of a segment

**Found by** an independent, model-run test that restores disks repeatedly in the simulator. Both cases are beyond the fault model.

| Case | Cause | Fix |
|---|---|---|
| Only the data nodes were restored. The volume opened, and refused writes for good | The accepted cut was below the VDL to which the log copies had trimmed, so all nine failed as diverged | A log copy stores nothing up to its base, so one whose base is void starts again empty |
| A missing node started while the recovery waited for it, without answering the recovery | The attempt used fence replies that were seconds old. Meanwhile the other copies had fetched that node's pages, which the cut then voided | A second fence just before the publication. If the minimum read point has passed the cut, the attempt is repeated |

The second fix leaves the time from that fence until the nodes learn of the cut. Closing it needs a fence that also stops page transfers, which was not
built. The runbook says to keep the missing nodes stopped.

**Tests.** `LogCopiesAheadOfTheAcceptedCutKeepLaterCommits` and `HolderThatReturnsWhileAnAttemptWaitsForItFailsNoQuorum` in `repeated_restore_test.cc`.
Their scenarios failed on every seed before.
