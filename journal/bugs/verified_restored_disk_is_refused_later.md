# A restored disk counted as damaged after it was verified

**Found by** simulator seed 20012747.

**Symptom.** A node started on a rolled-back disk, and the writer verified its copies. At a later start its WAL was behind a position in
etcd, so the directory counted as damaged. Other nodes had just run on empty directories, so the node refused to start.

**Cause.** A position of the run before the rollback reached etcd after the node had checked its disk. An [earlier fix](../decisions/old_disks.md#a-position-saved-too-late)
ignored such a position in `ReadNode`, but the start uses `ReadKnownWalPosition`, which had no such rule. That rule also compared revisions, so
it held only until one more run had registered.

**Fix.** The run record holds, for each of the node's last eight disks, its latest run and the end of its WAL at that run's start. Both
functions limit a position of any other run of that disk to this start position, once the run is verified. A first version did not wait for
that. An independent, model-run test showed that it then missed a rollback which the earlier code caught, and lost rows with three restored disks, one more than
the fault model allows (`quorum/late_position_no_longer_detects_rollback`). Waiting [could lose a commit within the model](verified_restored_disk_counts_as_damaged.md), so the first version was restored, and `OldDiskBehindLateWalPositionStaysUnverified` replaces the second test below.

**Why no commit is at risk.** An intact disk starts at or above every position of its earlier runs, so the limit changes nothing for it. It
applies only to a disk that has already started while silently old. That start was unverified, and positions verify nothing: only the marker and the
writer do (I6). A further rollback below the start position, or below a position of the latest run, is still detected.

**Tests.** In `NodeRunTest`, `LateWalPositionDoesNotDiscardVerifiedDisk` failed before. `UnverifiedDiskBehindLateWalPositionIsDetected` and
`SecondRollbackAfterLateWalPositionIsDetected` guard the check. `LateWalPositionTest` replaces the earlier fix's test, which expected a late
position to be ignored entirely.

**Cost.** One more etcd write after a reboot. One new protobuf field, of about 30 bytes for each disk. A node of an older release ignores and drops it, and then requires every position in full.
