# Dropping a table made another one refuse schema changes and restores

**Found by** an independent, model-run test of the engine.

**Symptom.** After `DROP TABLE orders CASCADE`, a table with the default `'orders'::regclass::text` gave 42704 for `ADD COLUMN` and in a restore.

**Cause.** `DROP TABLE` ignored the constant, but storing a table required every OID in it to exist.

**Fix.** `CASCADE` drops such defaults, checks and indexes, as in PostgreSQL. Without it the constant stays, as documented, and so does one
that an earlier release has left. Only a type, or the argument of a sequence function, must exist.

**Test.** `tests/cases/engine/dropped_regclass_table_blocks_schema_changes.py`, and `schema_edge_cases.sql`.

**Cost.** One more lookup for each table of a `DROP ... CASCADE`. Not timed.
