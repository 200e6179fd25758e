# pg_dump during a migration lost a column's values

**Found by** an independent, model-run test of clients.

**Symptom.** pg_dump exited with 0, and had the schema after a migration with the rows before it: every amount was NULL.

**Cause.** On the writer, `pg_catalog` and the functions that print definitions used the latest catalog, and the rows came from the
snapshot.

**Fix.** Listings and printed names use the transaction's snapshot. That alone is not enough: pg_dump then names the listed columns in
`COPY`, and a migration may have given a name to another column or table, or renamed an enum label. So once a transaction has listed
the catalog or imported a snapshot, such a name gives 40001. Added columns, indexes and labels, and changes of other objects, cause no
error.

Rejected: 40001 after any schema change, which fails beside every `TRUNCATE`. A transaction's own changes are
[merged into the listing](own_schema_change_hides_snapshot_listing.md).

**Test.** `tests/cases/clients/dump_during_migration_loses_column.py`, and the schedules of `tests/unit/sql/catalog_snapshot_test.cc`.

**Cost.** A transaction keeps the version that it has listed until it ends. Sessions share it, and it counts against
`total_work_memory`.
