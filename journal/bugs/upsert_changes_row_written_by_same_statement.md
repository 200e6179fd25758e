# An upsert changed a row that its statement had already written

**Found by** an independent, model-run test of queries.

**Symptom.** An `UPDATE` in `WITH` and the `ON CONFLICT DO UPDATE` that read it both changed one row.

**Cause.** The `INSERT` remembered only the keys that it had written itself.

**Fix.** It asks the write set whether the statement has written the row (`HasHiddenWrite`), and fails with 21000.

**Test.** `tests/cases/queries/upsert_changes_row_written_by_same_statement.py`, and `foreign_key_order_cases.sql`.

**Cost.** None. The upsert no longer keeps its keys in work memory.
