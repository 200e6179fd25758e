# Three faults of cancel requests with real drivers

**Found by** an independent, model-run test of cancel requests. No fix was tried. Each script is expected to fail.

| Script | Symptom | Cause |
|---|---|---|
| `sql/cancel_at_sync_breaks_psycopg_connection` | About 1% of cancelled `executemany` calls leave the connection in pipeline mode. Release 0.2.0 did not | A cancellation between the last Execute and Sync fails the commit, and psycopg mishandles an error that answers Sync. Ignoring it there would commit the cancelled batch |
| `sql/jdbc_batch_loses_cancel_on_busy_thread` | `Statement.cancel()` has no effect on `executeBatch` | The driver first sends Parse, Describe and Sync. They succeed despite the cancellation, and the batch is a later request |
| `sql/tls_cancel_waits_for_stalled_logins` | With 800 stalled logins, an UPDATE commits 3 s after asyncpg's timeout | A TLS handshake waits for a login slot before the packet's type is known |
