# After an unknown outcome, a read showed the row as absent, and it committed later

**Found by** an independent, model-run test of the clients.

**Symptom.** With three copies paused, COMMIT ended with 08007. A new connection to the writer did not see the row, and saw it once the copies resumed.

**Cause.** The commit stayed in the writer's log, and new snapshots were taken at the durable position, below it. The same followed any other end
of the connection. A commit that had no LSN yet also ignored the end of its connection, and could get one later.

**Fix.** Every end of a connection passes through `OutputQueue::Close`, before the client can notice it. That now interrupts the session for good, and
a commit checks for an interruption with no suspension before its LSN. It also passes the session's last commit to `Engine::MarkOutcomeUnknown`, and
later snapshots include that LSN.

Holding every read until that LSN is durable would stop all reads on the writer while three copies are down. So the raised snapshot counts as observed only
once the session has read a page that is newer than what it had observed. An older page is the same at both positions, so I11 holds. Inner nodes count too.

A client can still reconnect before the server knows that the old connection has ended, and its COMMIT can be in the network. No server can rule that out,
so docs/clients.md gives the condition under which a read is final, and the idempotency key, which always is.

**Tests.** `UnknownOutcome.*` in tests/unit/server/commit_outcome_test.cc: a timeout, a disconnection and a termination. Three of the four failed before; the
fourth requires that other reads do not wait. `test_commit_timeout_and_retry_report_an_unknown_outcome` required the absent row; it now requires the wait and then the row.

**Cost.** During an outage, after such a commit, reads of undurable pages on the writer and `hexad_last_commit_lsn()` wait, and fail after `commit_timeout`.
Each page read has one more comparison, which was not measured.
