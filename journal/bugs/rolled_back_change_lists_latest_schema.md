# After a rolled-back schema change, REPEATABLE READ listed the latest schema

**Found by** `test_sql_migrations.py`, in 3 of 140 seeds.

**Symptom.** After `SAVEPOINT`, a schema change and `ROLLBACK TO`, `pg_catalog` showed tables and columns that other transactions had
committed after the snapshot.

**Cause.** A transaction with schema changes of its own listed the latest catalog, and `ROLLBACK TO` does not clear `has_own_changes_`.

**Fix.** Commit 6f9fa501, written at the same time for changes that are not rolled back, applies the own changes to the snapshot's
catalog. Restoring the flag at `ROLLBACK TO` was written too, and dropped as redundant.

**Test.** `test_listing_follows_the_snapshot_after_a_rolled_back_schema_change` fails before that commit, and passes with it.

**Cost.** None beyond that commit's.
