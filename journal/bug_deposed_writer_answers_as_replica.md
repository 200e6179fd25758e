# A deposed writer answered `hexad_last_commit_lsn()` as a replica

**Found by** the promise check, when it resumed a paused writer.

**Symptom.** A client that asked for the position of its acknowledged commit got 55000, "a replica does not know the last commit".
That code means misuse, so a client does not retry it.

**Cause.** Between its deposition and its restart, a server begins transactions as a replica does. Writes check for that state, and this
function did not.

**Fix.** It fails with 57P03, as a write does.

**Test.** `DeposedWriter.RefusesToReportTheLastCommitWithARetryableError`, which got 55000 before.

**Cost.** None.
