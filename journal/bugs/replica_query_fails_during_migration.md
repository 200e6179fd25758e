# A plain query on a replica failed with 0A000 during a migration

**Found by** an independent, model-run test of client histories.

**Symptom.** `SELECT *` on a replica failed with "cached plan must not change result type" beside `ADD COLUMN`, although nothing was
prepared.

**Cause.** The statement was described at one snapshot and executed at a later one. On the writer its table lock keeps the columns, and
a replica takes none.

**Fix.** A replica retains the snapshot of planning until the next statement. If that is the planned one, and its columns have changed,
it runs at the retained snapshot. Always using that snapshot was rejected: a client may pause between Parse and Execute.

**Test.** `tests/cases/history/replica_query_fails_during_migration.py`;
`CatalogSnapshotTest.ReplicaExecutesAtTheSnapshotOfPlanningOnlyOnce`.

**Cost.** One more snapshot registration for each Parse on a replica. Not timed.
