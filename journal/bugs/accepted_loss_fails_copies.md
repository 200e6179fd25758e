# An accepted loss of commits failed every copy of a segment

**Found by** an independent, model-run test that restores disks repeatedly in the simulator. Both cases are beyond the fault model.

| Case | Cause | Fix |
|---|---|---|
| Only the data nodes were restored. The volume opened, and refused writes for good | The accepted cut was below the VDL to which the log copies had trimmed, so all nine failed as diverged | A log copy stores nothing up to its base, so one whose base is void starts again empty |
| A missing node started while the recovery waited for it, without answering the recovery | The attempt used fence replies that were seconds old. Meanwhile the other copies had fetched that node's pages, which the cut then voided | A second fence just before the publication. If the minimum read point has passed the cut, the attempt is repeated |
| The same, between that fence and the moment at which the nodes learn of the cut | The fence stopped the old writer, but not the peers | The second fence carries the cut as a storage limit |

**The storage limit.** A node saves it in its manifest before it replies, and passes it on with its progress. It caps materialization, and
fetched pages, delta files and log bases above it are discarded where they would be installed. So a transfer that was already running needs no
cancellation, and one that ends after the cut is discarded as void. A later fence lifts the limit, so fences are numbered: a delayed first fence
must not lift the second. The copies that the fence has not reached may still fail, but a trusted read quorum remains to replace them.

| Rejected | Why |
|---|---|
| Discard the pages after the cut | Cleaning may have removed the older images, on every copy |
| No transfer in any epoch that is not open | An ordinary recovery may need one for its write quorum |
| Publish only if no node has registered a run since | A node that was only cut off registers none |
| Put the limit into an epoch of its own in etcd | Two more updates of the volume record, and a claim's epoch would no longer determine the opened one |

**Tests.** `AcceptedLossResetsTheLogCopies` and `CommitsResumeIfADiskReturnsBeforeAnAcceptedCut` in `repeated_restore_test.cc`.
Their scenarios failed on 4 of 4 and 5 of 6 seeds before. `FailsOnlyTheCopiesOnThatDisk` holds the publication back for 30 s, with and without a
restart of every node.
