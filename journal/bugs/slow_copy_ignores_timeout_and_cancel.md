# A slowly fed COPY ignored its timeout and a cancel request

**Found by** an independent, model-run test of the clients.

**Symptom.** A COPY of three rows, 0.7 s apart, committed despite `statement_timeout = 300`. A short `pg_sleep` also outlasted its timeout.

**Cause.** COPY checked only between the rows of a batch of 128, and the check reads the clock only every few steps, however long the statement has been suspended.

**Fix.** `CheckForInterruptAfterWait` always tests the flag and the deadline. It follows each COPY message, and each sleep of `pg_sleep` and `hexad_wait_for_lsn`.
A COPY whose client sends nothing ends only at its next message.

**Tests.** `Cancel.EndsASlowCopyAtItsNextMessage` and `StatementTimeout.EndsAStatementAfterFewWaits`, which failed before.

**Cost.** One clock read for each COPY message.
