# A foreign key check read a rewritten table as empty

**Found by** an independent, model-run test of transactions.

**Symptom.** While a rewrite of the referencing table waited for its quorum, a session that had rolled back deleted a referenced row,
and orphans were committed.

**Cause.** The session kept the new definition, but `ROLLBACK` had discarded its observation of the change. The next check read the new
tree at a durable snapshot, where it was absent and so empty.

**Fix.** Discarding the observation of a catalog change starts a new generation of the session's catalog, which empties every cache
that is derived from it. Observing again in each cache was rejected: it would miss the next cache. The engine now throws 40001 for a
read of a tree that the snapshot lacks, unless the SQL layer has proved that the whole table is newer than the snapshot.

**Test.** `tests/cases/transactions/foreign_key_check_misses_undurable_rewrite.py`.

**Cost.** One comparison in `ROLLBACK`. Not timed.
