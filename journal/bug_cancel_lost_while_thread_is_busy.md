# A cancel request was lost if its statement had not been read yet

**Found by** an independent, model-run test of the clients.

**Symptom.** While another session's large INSERT occupied the thread, an UPDATE was sent and cancelled. It later committed.

**Cause.** The cancellation ran before the session read the query, and a new request clears earlier cancellations.

**Fix.** A cancellation applies to input that has already arrived, whether it is buffered or still in the socket.

`pg_cancel_backend` is unchanged: it acts on a statement that `pg_stat_activity` shows.

**Test.** The script of this name, which failed before.

**Cost.** One system call for each cancel request.
