# REPEATABLE READ saw a rewritten and renamed table as empty

**Found by** an independent, model-run test of transactions.

**Symptom.** A table that got a primary key and a new name after the snapshot had no rows, and gave no error.

**Cause.** A table whose tree was newer than the snapshot counted as new, unless the snapshot had its current name.

**Fix.** It counts as new only if the snapshot's catalog lacks its OID too. Only then are its trees declared empty, and any other
missing tree gives 40001.

**Test.** `tests/cases/transactions/repeatable_read_sees_renamed_table_empty.py`, and the schedules of
`tests/unit/sql/catalog_snapshot_test.cc`.

**Cost.** A transaction that uses a table which was created or renamed after its snapshot decodes that snapshot's catalog once. Not
timed.
