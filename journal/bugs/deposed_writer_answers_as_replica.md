# A deposed writer answered `hexad_last_commit_lsn()` as a replica

**Found by** the promise check, when it resumed a paused writer.

**Symptom.** A client that asked for the position of its acknowledged commit got 55000, "a replica does not know the last commit".
That code means misuse, so a client does not retry it.

**Cause.** Between its deposition and its restart, a server begins transactions as a replica does. Writes check for that state, and this
function did not.

**Fix.** The error must now pass the proof of leadership, so the connection ends with 08007, as for a read. The first version
answered 57P03. A review rejected that: the call follows a commit, and a loop that retries both would pay twice.

**Test.** `DeposedWriter.RefusesWritesAndEndsTheConnectionOfARead`, which got 55000 and then 57P03 for this query before.

**Cost.** None.
