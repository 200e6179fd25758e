# A deadlock with CREATE INDEX CONCURRENTLY was not detected

**Found by** an independent, model-run test of the fix for `concurrent_index_never_gets_its_lock`.

**Symptom.** The build's session held an advisory lock for which a writer of the table waited, and both hung.

**Cause.** The build polled for earlier writers, outside the wait graph.

**Fix.** It waits as for a lock: the writers are its blockers, and wake it when they end.

**Test.** `transactions/concurrent_index_deadlock_is_not_detected`.

**Cost.** None.
