# After its own schema change, REPEATABLE READ listed the latest schema

**Found by** reading the [fix for pg_dump](dump_during_migration_loses_column.md).

**Symptom.** After `CREATE TABLE`, `pg_class` showed the tables that other transactions had created or dropped since the snapshot.

**Cause.** An own change may refer to objects that the snapshot lacks, so the two were not merged.

**Fix.** The listing is the snapshot's entries with the transaction's own. If an own change and a concurrent one are of the same object, or
one refers to the other's, the listing gives 40001. PostgreSQL then shows an object twice, or a reference to an absent one.

**Test.** `CatalogTest.RepeatableReadListsItsSnapshotWithItsOwnChanges`.

**Cost.** Two scans of the catalog for such a listing, if the schema has also changed since the snapshot. Not timed.
