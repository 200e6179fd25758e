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

**The second fence also tore transactions,** in 7 of 400 seeds of an independent test that compares the pages with their exact history. A log node that returned just before
that fence reported its VDL there. That raised the log's start, and so dropped batches below the chosen cut, which were then neither indexed nor distributed. A log node has no
pages, so nothing made the attempt repeat. Ignoring that VDL was the first fix, and a wrong one: the node had also passed it to its peers, which trimmed the kept log,
and commits then never resumed. The attempt is now repeated if the second fence raises the start.

**Tests.** `AcceptedLossResetsTheLogCopies` and `CommitsResumeIfADiskReturnsBeforeAnAcceptedCut` in `repeated_restore_test.cc`.
Their scenarios failed on 4 of 4 and 5 of 6 seeds before. `FailsOnlyTheCopiesOnThatDisk` holds the publication back for 30 s, with and without a
restart of every node.
`LateLogNodeTest` fails on 4 of 4 seeds without a check of the log's start, and on the two that restart the peers if the VDL is only ignored.
