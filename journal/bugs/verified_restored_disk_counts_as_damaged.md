# A verified restored disk can count as damaged

**Found** as a limit of [the fix for late WAL positions](verified_restored_disk_is_refused_later.md). A scripted simulator test then showed the lost commit.

**Symptom.** A node starts on a restored disk, and a position of its previous run reaches etcd afterwards. The writer verifies the disk. At a
later start the disk counts as damaged, unless a controller has saved a newer position or the WAL has grown past the late one.

**Cause.** Only the run record says that a late position no longer applies. It lacks that until `SaveStartPosition` succeeds, and each unverified
start replaces it. So one restart before the save is enough, or two after it with no verification in between.

**It can lose a commit within the fault model.** A fault stops counting at the verification, so the false loss is a fourth one. a0 is verified, and
acknowledges a commit with a1, b0 and b1. Then a1 loses its disk, site b is restored, and a0 restarts. With two copies lost, the other four are
a trusted read quorum, and none has the commit. No controller may save a position from the late one until then. a0's files stay as `retired-*`
until its copies have been replaced.

**Tests.** Without the fix, both tests of `RestoredDiskTest` lose the commit on 20 of 20 seeds,
and on none without the trigger. They write the late position themselves. `quorum/late_position_no_longer_detects_rollback` gets one from a paused controller.

**Fix.** Late positions are limited from the unverified start on, as in the first version of that fix. That is safe within the fault model, where
positions verify nothing: an old disk stays unverified until a writer has brought it up to date.

**Cost.** A late position no longer exposes an old disk at its next start. With three restored disks, one more than the model allows, that loses rows which
0.2.0 kept: `quorum/late_position_no_longer_detects_rollback` is a known issue, and its control, with two, passes.
`NodeRunTest.UnverifiedDiskBehindLateWalPositionIsDetected` became `OldDiskBehindLateWalPositionStaysUnverified`. Of the two losses, only the fixed one broke a promise.

**Alternatives.**

| Change | Result |
|---|---|
| Trust the marker instead of the run record | Not built. It covers no reboot, and both tests reboot |
| Verify a copy only after the save, and keep the start position across unverified runs | Not built. Verification would need etcd, and so would the creation of a copy, which starts verified. The run record would need a list of runs |
| Record the verification on the disk, before any acknowledgement | Not built. It changes the stored format, and needs that list too |

After a reboot before the save, neither etcd nor the disk says whether the disk was verified. So without one of the last two changes, a start
either discards a verified disk or accepts an old one as unverified.
