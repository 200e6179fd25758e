# Cancelling a waiting commit leaves psycopg in pipeline mode (open)

**Found by** a review of [the fix for large commits](cancel_of_large_commit_breaks_psycopg_connection.md).

**Symptom.** `executemany(returning=True)` raises "cannot exit pipeline mode while busy". The transaction is rolled back.

**Cause.** The driver has read all results, so 57014 answers the Sync, and psycopg 3.1.7 does not read the ReadyForQuery that follows.

**Comparison.** With PostgreSQL 15.18, cancelling a commit that waits in a deferred trigger gave the same error, a connection in pipeline
mode, and no row. Cancelling one that waits for a synchronous standby succeeded, but that commit is already in the log.

**Not fixed.** No reply but success avoids it. Success would misreport a rollback, and ignoring the request would make a commit that
waits for storage uncancellable, which `Cancel.EndsAWaitingCommitAfterFlushedResults` forbids. The server is unchanged.

**Test.** The script of this name, which is expected to fail. Its control, without flushed results, gets 57014 and a usable connection.
With two session threads, the commit was once appended instead of waiting. The likely cause is that `LogWriter::Append` counts the blocker's
bytes before it closes admission. The script now uses one thread, and gave the same result in 40 of 40 runs.
