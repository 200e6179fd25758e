# A batch committed after its client had disconnected

**Found by** an independent, model-run test of the clients.

**Symptom.** A pipeline of 120 short statements ran for 5.5 s after its client had closed the connection, and committed.

**Cause.** The periodic check skipped a session that had taken a message since the last check, although the message came from its buffer.
The proxy had the same test. Within a period, nothing checked before a commit.

**Fix.** The check covers every session that is not waiting for input, in the server and in the proxy, whose period is now 500 ms too. Each commit
first asks whether the event loop has seen the end of the stream, which needs no system call. So a statement whose client gave up during a lock wait does not commit when the lock is released.

The first version polled the socket only once a request was 10 ms old. An independent, model-run test of it showed that a COMMIT which had waited unread, behind a lock wait
or a pause of the server, counted as new and committed.

**Tests.** `Disconnection.*` in tests/unit/server/commit_outcome_test.cc, which failed before.

**Cost.** A client that sends a commit and closes without awaiting its reply is rolled back more often. Two system calls twice a second for each busy session. Not measured.
