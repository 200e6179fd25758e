# A statement that waited for a schema change used the old schema

## Found by

An independent, model-run test of the SQL layer.

## How it showed

While another transaction replaced a table, an `INSERT` with untyped parameters stored `7` for `007` and dropped a time
zone, with no error. `SELECT *` failed with 0A000, and a new column with 42703.

## Cause

Parse resolved names and fixed the parameter and result types without a lock. The lock was taken at Execute, and
planning again keeps those types.

## Fix

Parse locks the table, looks its name up again until the locked tree is the current one, and plans with that catalog. It
takes the statement's own mode, since an upgrade from a read lock could deadlock with an index build. A write is refused
with 57P03 before it would wait, and takes no lock in a read-only transaction. The wait counts towards
`statement_timeout`. `NOWAIT` now waits for a schema change, as in PostgreSQL.

The comparison showed that PostgreSQL's `COPY TO` returns no row after such a wait, because its snapshot precedes its
lock. Hexad returns the new rows, and docs/sql.md lists that.

## Test

`tests/integration/test_sql_portals.py`: `test_new_statement_sees_the_schema_after_its_wait` and its neighbours, which
fail on 0.2.0.

## Cost

Parse can wait, and a table stays locked from Parse to the end of the transaction. Parse looks the table up twice.
