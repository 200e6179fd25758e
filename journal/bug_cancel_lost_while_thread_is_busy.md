# A cancel request is lost if its statement has not been read yet

**Found by** an independent, model-run test of the clients.

**Symptom.** While another session's large INSERT occupied the thread, an UPDATE was sent and cancelled. It later committed, and its client
was told so.

**Cause.** The cancellation runs before the session reads the query, and a new request clears earlier cancellations.

**Fix.** Tried and undone: applying a cancellation to input that has arrived. That covered only direct cancel requests, and also ended
statements that were sent after the cancel request, since a busy thread cannot tell which came first. A fix needs both arrival times, also
through a proxy.

**Test.** The script of this name, which is expected to fail.
