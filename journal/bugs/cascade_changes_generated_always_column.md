# ON UPDATE CASCADE changed a GENERATED ALWAYS column

**Found by** an independent, model-run test of schemas.

**Symptom.** The cascade committed a value that the column's sequence would return later.

**Cause.** An action builds its assignments without the binder, which has that test.

**Fix.** `CASCADE` and `SET NULL` fail with 428C9, as in PostgreSQL.

**Test.** `tests/cases/schema/cascade_changes_generated_always_column.py`, and `foreign_key_order_cases.sql`.

**Cost.** None.
