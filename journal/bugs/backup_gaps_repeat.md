# After a gap in the backup, further gaps followed for as long as the load lasted

**Found by** seeds 165, 188, 231 and 467 of `BackupUnderFaults`, of 500.

**Symptom.** No later point became restorable. The archivers took turns, and each term wrote one log object.

**Cause.** There were two.

1. At each gap in its spool, an archiver waits twice the takeover delay for a standby that may have the redo. The spool overflowed again meanwhile, so
   every wait made another gap. The archived log fell ever further behind the snapshots, which are of the newest redo (165, 467).
2. After a gap the follower chose the newest LSN, slept, and asked for the redo after it. A backlog of 4 KiB had dropped that by then. It also dropped redo
   during the 20 ms between two frames, and whenever the follower reconnected to look for a replica (188).

**Fix.** No point between a gap and the next snapshots can be restored, so an archiver that accepts a gap discards its spool. The server names the start of
the stream after a gap, and sends frames at an interval that its backlog covers. The follower leaves the writer only for a replica that can continue.

**Tests.** `HealsAGapUnderLoadWithASmallSpool` and `FollowsABacklogOfMillisecondsWithoutAGap` failed before the fix.
