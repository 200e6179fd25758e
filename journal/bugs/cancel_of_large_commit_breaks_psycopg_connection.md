# Cancelling a large commit leaves psycopg in pipeline mode

**Found by** an independent, model-run test of the fixes for cancel requests, links and unnamed statements.

**Symptom.** A cancel request during the commit of a 200,000-row `executemany(returning=True)` left the connection unusable. Release 0.2.0
did not.

**Cause.** Any disconnection check delivered the [deferred cancellation](cancel_with_drivers.md), even if the commit had only yielded.
So 57014 answered the Sync.

**Fix.** A check delivers it only if the previous check saw the same message, and the thread was idle within the last 10 ms, which shows
that the commit waits. Other sessions can keep the thread busy, so the tenth such check, after 5 s, delivers it regardless. A commit that is
cancelled then still breaks psycopg 3.1's connection, as a failed commit of that call does with PostgreSQL 15.18.

**Test.** The script of this name, which failed before. `Cancel.EndsAWaitingCommitAfterFlushedResults` covers the waiting commit.

**Cost.** After flushed results, a waiting commit is cancelled up to 0.5 s later than before, or 5 s on a thread that is never idle.
