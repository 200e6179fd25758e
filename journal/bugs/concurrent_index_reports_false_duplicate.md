# CREATE UNIQUE INDEX CONCURRENTLY reported a false duplicate

**Found by** an independent, model-run test of 0.3.0.

**Symptom.** 23505 named a key that one row had.

**Cause.** An insertion that preceded its key's erasure in the log waited in memory, and 16 MiB of those counted as a duplicate.

**Fix.** Such an entry stays in the log, which is read again once no entry is stale. The bound still applies to rows that the scan itself
sees twice, because their primary keys move ahead of it.

**Test.** `transactions/concurrent_index_reports_false_duplicate`.

**Cost.** A second pass over the log in that case.
