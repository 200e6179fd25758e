# A read that had waited for LOCK TABLE did not see the holder's commit

**Found by** an independent, model-run test of transactions.

**Symptom.** After `LOCK TABLE periods; UPDATE ...; COMMIT`, a waiting `INSERT ... SELECT` read the old rows, and committed an entry in
a closed period.

**Cause.** A commit releases its locks before it is durable, and a snapshot is the durable position. Only statements that lock rows
observed the earlier holders.

**Fix.** A read observes the last holder of the table's exclusive lock. The released positions that writers use are shared by trees
with the same hash, and include locks that admit readers. So they serve only as a filter, before an exact list of the undurable
releases.

**Test.** `tests/cases/transactions/table_lock_waiter_reads_stale_rows.py`; `TableLockTest.ReadObservesOnlyHoldersThatExcludedIt`.

**Cost.** One atomic load for each table of a read. Not timed.
