# A batch committed after its client had disconnected

**Found by** an independent, model-run test of the clients.

**Symptom.** A pipeline of 120 short statements ran for 5.5 s after its client had closed the connection, and committed.

**Cause.** The periodic check skipped a session that had taken a message since the last check, although the message came from its buffer.
The proxy had the same test. Within a period, nothing checked before a commit.

**Fix.** The check covers every session that is not waiting for input, in the server and in the proxy, whose period is now 500 ms too. Before a commit,
a request that is 10 ms old asks the socket itself, at most once in 10 ms. So a statement whose client gave up during a lock wait does not commit when the lock is released.

**Tests.** `Disconnection.*` in tests/unit/server/commit_outcome_test.cc, which failed before.

**Cost.** Two clock reads for each request, one `poll` in 10 ms for a slow request, and two system calls twice a second for each busy session. Not measured.
