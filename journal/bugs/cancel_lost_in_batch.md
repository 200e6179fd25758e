# A cancel request between two statements was discarded

**Found by** two independent, model-run tests, of the clients and of the SQL layer.

**Symptom.** A query string of 150,000 INSERTs committed despite a cancel request or `pg_cancel_backend`.

**Cause.** Each statement began by clearing the interrupt flag, and a batch of short statements yields only between statements.

**Fix.** Statements and commits of writes test the flag when they begin. It is cleared when an error is reported, and when a new request begins: at the
first message after a Sync, Query, Flush or ignored COPY message behind which no input was buffered. Deciding that before the reply is sent keeps a late
cancel from failing a request that the client sends after the reply. ROLLBACK does not test the flag.

**Tests.** `Cancel.*` in tests/unit/server/commit_outcome_test.cc. The two that cancel a batch failed before; the other two require that no later request fails.

**Cost.** One atomic load for each statement.
