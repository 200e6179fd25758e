# A log segment that still committed was never repaired

**Found by** an independent, model-run test of 0.3.0.

**Symptom.** With five of nine log disks lost it stayed at four voters, data repair stopped too, and the next writer could never open the
volume.

**Cause.** Four voters are a write quorum but no read quorum, which step 3 of a membership change, a learner's filling and the controller's
wait for lost disks all required.

**Fix.** The writer reports its volume epoch, the log membership that it has adopted and its PGCL, read under one lock. Without a trusted
read quorum that is step 3's target. No later record completes under the old set alone, and step 5 already compares the volume record, so a
successor's claim voids the report. Letting the writer drain the log and publish a cut would need a second kind of recovery. If the writer
fails before the repair, the volume still waits for a disk.

**Test.** `log/writable_log_segment_is_never_repaired`, and `LogMembershipTest.WriterStandsInForTheReadQuorum`.

**Cost.** One field in a server's status. Log nodes that start on a missing mount now get voters, if five do so under a live writer.
