# The backup's checker excused too much after a wrong clock

**Found by** a review of the changed tests.

**Symptom.** Once any clock had been wrong, a restore to a time could lack any commit that was in no restorable range.

**Cause.** The exemption depended on a flag that was never reset.

**Fix.** A missing commit is excused only if another server's clock had passed the target before it. The tolerance for expiry and the check
for overlaps still use the flag.

**Test.** `WrongClockTest` and `BackupUnderFaults`.

**Cost.** None.
