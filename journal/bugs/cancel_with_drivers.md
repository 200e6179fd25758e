# Two faults of cancel requests with real drivers, and a withdrawn report

**Found by** an independent, model-run test of cancel requests.

## sql/cancel_at_sync_breaks_psycopg_connection

**Symptom.** About 1% of cancelled `executemany` calls left the connection in pipeline mode. Release 0.2.0 did not.

**Cause.** A cancellation between the last Execute and Sync fails the commit, and psycopg 3.1 mishandles any error that answers Sync.
PostgreSQL 15 ignores such a cancellation, and commits.

**Fix.** The batch is still rolled back, but any error of the commit replaces the last completion message, as in a simple query. A completion
alone causes no flush. With `returning=True` the driver has read all completions before it sends Sync. That commit ignores a cancellation,
as in PostgreSQL, unless [it is waiting](cancel_of_large_commit_breaks_psycopg_connection.md).

**Tests.** The script, which failed before, now also covers `returning=True` and counts the committed rows.
`Cancel.OfACommitAtSyncReplacesOnlyTheLastCompletion` and `Cancel.EndsAWaitingCommitAfterFlushedResults`.

**Cost.** A client that has flushed its results can no longer cancel a commit that does not wait. If such a commit fails, the error still answers Sync.
A later model-run test reported this as `cancel_misses_unread_sync_after_flush`: Execute, Flush, a Sync that a busy thread has yet to read, and
a cancel request end in a commit. That is deliberate, so it has no script. PostgreSQL 15.18, with its backend stopped from before the Sync until
after the cancel request, also committed in 6 of 6 attempts.

## sql/jdbc_batch_loses_cancel_on_busy_thread (withdrawn)

**Symptom.** `Statement.cancel()` had no effect on `executeBatch`.

**Cause.** It is in JDBC 42.5, not in the server. The driver first sends Parse, Describe and Sync, and `cancel()` does nothing until those are
answered. In a trace of 25 attempts the server received 20 cancel requests, and each ended its batch. With a table lock delaying the Parse,
PostgreSQL 15 commits the batch too. A busy thread lengthens that interval.

**Withdrawn, not fixed.** The driver sends no request, and the script was wrong to require an effect without one.
It now calls `cancel()` once the driver waits for the batch's results,
with the same load and the same requirement. It passes without any change to the server.

An independent, model-run check counted the requests in the driver's log. In a run of it, all 18 batches with a request got 57014, and the other 6
had none. That check is not a case: with its fixed delay, a request can precede the batch on a busy machine, and is then rightly ignored.

## sql/tls_cancel_waits_for_stalled_logins

**Symptom.** With 800 stalled logins, an UPDATE committed 3 s after asyncpg's timeout.

**Cause.** A TLS handshake waited for a login slot before the packet's type was known, in the server and in the proxy.

**Fix.** Released slots go alternately to the oldest and the newest waiter. Taking the slot after the startup packet
[was undone](login_storm_with_retries_admits_no_client.md).

**Tests.** The script, which failed before, and now also covers the proxy. `LoginThrottle.BacklogDelaysTheNewestWaiterByOneSlotTimeout` and
`LoginThrottle.LaterArrivalsDoNotStarveTheOldestWaiter`.

**Cost.** While stalled clients hold all slots, the request still waits for up to 2 s, or 0.5 s in a proxy, and longer if 128 more connections
arrive meanwhile. Under sustained overload, the oldest waiters advance half as fast.
