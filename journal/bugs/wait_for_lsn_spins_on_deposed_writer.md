# `hexad_wait_for_lsn` blocked its thread on a deposed writer

**Found by** an independent, model-run review of the SQL layer.

**Symptom.** In the simulator, no session was served any more once the writer was deposed during such a wait.

**Cause.** The wait for durability fails at once on a deposed writer, and the function repeated it without suspending.

**Fix.** It sleeps for the rest of each 10 ms period.

**Test.** `DeposedWriter.ServesOtherSessionsDuringAWaitForAnLsn` did not end without the fix.

**Cost.** None.
