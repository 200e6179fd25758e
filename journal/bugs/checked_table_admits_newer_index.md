# A REPEATABLE READ transaction read a new index as empty

**Found by** an independent, model-run test of the engine.

**Symptom.** After another session's `CREATE INDEX`, every read by that column returned no rows until the transaction ended.

**Cause.** A transaction remembered which tables it had compared with its snapshot. It could record a table's old definition under the
new catalog version, and then admitted the new index, whose tree read as empty.

**Fix.** Nothing is remembered. A statement compares its own plan's tables, and skips that if the catalog has not changed since the
snapshot. The engine now throws 40001 for a read of a tree that the snapshot lacks, unless the SQL layer has proved that the whole
table is newer than the snapshot. A join that is planned again without newer indexes is checked again, because `CREATE INDEX
CONCURRENTLY` reorders them.

**Test.** `tests/cases/engine/checked_table_admits_newer_index.py`.
`TransactionTest.SnapshotsFollowObservedSchemaChangesAndExclusiveLocks` expected a missing tree to be empty, and now expects 40001.

**Cost.** In a transaction that spans a schema change, a directory lookup for each index in each statement. Not timed.
