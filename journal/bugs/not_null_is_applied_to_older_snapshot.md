# REPEATABLE READ applied a later NOT NULL to its older rows

**Found by** an independent, model-run review of the code.

**Symptom.** After another session's `SET NOT NULL`, `NULLS LAST` returned a NULL first, and `count(t)` missed a row.

**Cause.** The plan came from the latest catalog, and relied on the constraint. The rows came from the snapshot.

**Fix.** The comparison with the snapshot covers `NOT NULL`, also of added columns and of the transaction's own changes. The statement
is planned again without relying on the newer ones.

**Test.** `tests/cases/review/not_null_is_applied_to_older_snapshot.py`, and the schedules of
`tests/unit/sql/catalog_snapshot_test.cc`.

**Cost.** Such a statement is planned for each execution, until its transaction ends.
