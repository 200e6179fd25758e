# Three faults of cancel requests with real drivers

**Found by** an independent, model-run test of cancel requests.

## sql/cancel_at_sync_breaks_psycopg_connection

**Symptom.** About 1% of cancelled `executemany` calls left the connection in pipeline mode. Release 0.2.0 did not.

**Cause.** A cancellation between the last Execute and Sync fails the commit, and psycopg 3.1 mishandles any error that answers Sync.
PostgreSQL 15 ignores such a cancellation, and commits.

**Fix.** The batch is still rolled back, but any error of the commit replaces the last completion message, as in a simple query. A completion
alone causes no flush. With `returning=True` the driver has read all completions before it sends Sync. That commit ignores a cancellation,
as in PostgreSQL, unless it is waiting at one of the disconnection checks, which run twice a second.

**Tests.** The script, which failed before, now also covers `returning=True` and counts the committed rows.
`Cancel.OfACommitAtSyncReplacesOnlyTheLastCompletion` and `Cancel.EndsAWaitingCommitAfterFlushedResults`.

**Cost.** A client that has flushed its results can no longer cancel a commit that does not wait. If such a commit fails, the error still answers Sync.

## sql/jdbc_batch_loses_cancel_on_busy_thread

**Symptom.** `Statement.cancel()` had no effect on `executeBatch`.

**Cause.** It is in JDBC 42.5, not in the server. The driver first sends Parse, Describe and Sync, and `cancel()` does nothing until those are
answered. In a trace of 25 attempts the server received 20 cancel requests, and each ended its batch. With a table lock delaying the Parse,
PostgreSQL 15 commits the batch too. A busy thread lengthens that interval.

**Fix.** The script was wrong to require an effect without a request. It now calls `cancel()` once the driver waits for the batch's results,
with the same load and the same requirement. It passes without any change to the server.

## sql/tls_cancel_waits_for_stalled_logins

**Symptom.** With 800 stalled logins, an UPDATE committed 3 s after asyncpg's timeout.

**Cause.** A TLS handshake waited for a login slot before the packet's type was known, in the server and in the proxy.

**Fix.** A server's login takes its slot after the startup packet, and the proxy takes none. So that a storm's handshakes do not time out
together, each one's timeout grows by the time that it could have waited behind stalled ones before.

**Test.** The script, which failed before, and now also covers the proxy.

**Cost.** Concurrent TLS handshakes are bounded only by the connection limit. Their computations still share a quarter of the cores.
