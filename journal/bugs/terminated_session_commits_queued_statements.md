# A terminated session committed the statements that its client had queued

**Found by** an independent, model-run test of the clients' interface.

**Symptom.** A client sent a `DELETE` that waited for a lock, and an `INSERT` behind it. After `pg_terminate_backend` the `DELETE`
failed with 57014, and the `INSERT` committed: in 17 of 20 rounds, and in 16 of 20 on release 0.2.0.

**Cause.** The signal interrupted the session at once, but closed its connection in a fiber that ran later. In between, the session
took the interruption for a cancel request, cleared it, and went on with its input.

**Fix.** The signal first sets an atomic flag of the connection, which nothing clears. The session tests it before each message, before
it reports an error, and before each commit. A signal after that last test interrupts the commit, unless that already has its LSN.

**Test.** `Termination.PreventsTheCommitsThatAreQueuedBehindAWait`, `Termination.PreventsTheQueuedCommitsOfARunningSession`, and the
script of this name in `tests/cases`. All three failed without the fix.

**Cost.** One atomic load for each message, row and commit.
