# With log nodes, a snapshot could lack records, and a restore had a wrong page

**Found by** seed 435 of `BackupUnderFaults`, one of about 1,000 that were run.

**Symptom.** A snapshot that was recorded as complete up to LSN 4/1373 lacked the record at 4/1367. Replay started above it.

**Cause.** The archiver takes a server's readable LSN, and requires of each copy that server's position for the segment. A replica raises those positions only
when its tail index drops a whole range, and a range can span the readable LSN. Its own reads apply the range. A snapshot does not, so a copy that had not yet
received the last distribution batch passed the check.

**Fix.** The server names the LSN just before its first retained log batch, if that is lower.

**Test.** `SegmentPositionsOfEveryServerCoverTheLsnThatItNames` failed before the fix, with 124 uncovered pages in 300 replies.
