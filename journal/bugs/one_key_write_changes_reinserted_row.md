# A one-key write changed a row that was inserted while it waited

**Found by** an independent, model-run test of reports and exports.

**Symptom.** `UPDATE ... WHERE slot = 1` waited for a transaction that deleted that row and inserted another, and changed the new row.

**Cause.** The path for one primary key takes no snapshot, so it could not ask whether the row had been deleted.

**Fix.** It acquires a snapshot only when the lock is held by another transaction, and afterwards consults the stamp reset log. Each shard of the log
has its last erasure's LSN, so a workload without deletions takes no further lock while it holds a hot row. The bounded waits of a pipeline before its
first lock, at most 0.2 s, still count as a later start. That is a legal order: the client has had no reply, so it cannot tell this from a
request that arrived after the other commit, and READ COMMITTED then changes the new row. With `hexad.defer_locks` it has had only the
tag of one row. The statement runs again at its locks, and fails with 40001 unless that tag still holds, so the outcome is that of running it after the other transaction.

**Test.** `tests/cases/reports/one_key_write_changes_reinserted_row.py`. `test_sql_isolation.py` compares variants with PostgreSQL.

**Cost.** Nothing without a wait. A wait adds one snapshot and one more attempt at the lock; not timed. If the key was vacated by a key change and is
in use again, the statement fails with 40001.
