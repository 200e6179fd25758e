# `SET LOCAL` warned in a query string of several statements

**Found by** an independent, model-run test.

**Symptom.** `SET LOCAL lock_timeout = 1; SELECT 1` gave the warning 25P01, and so did `SET TRANSACTION`. PostgreSQL 15 gives none.
`SET LOCAL ... TO DEFAULT` outside a block lacked the warning.

**Cause.** `WarnIfOutsideBlock` ignored the implicit block of a query string, and the `DEFAULT` form did not call it.

**Fix.** Both are corrected. Only warnings change. **Test.** `test_transaction_scoped_set_warns_only_outside_a_block`.

Four other reported differences were compared with PostgreSQL 15, and are now in the manual:

- `pg_indexes.indexdef` omits `DESC`, `NULLS` and `fillfactor`. The catalog's format has no field for them.
- `CLOSE ALL` closes its own portal, and an empty statement binds in a failed transaction. Neither affects data.
- psql's `\copy` stops at a line `\.`, with both servers.
