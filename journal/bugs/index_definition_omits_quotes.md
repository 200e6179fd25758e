# `pg_indexes.indexdef` did not quote identifiers

**Found by** an independent, model-run test of SQL against PostgreSQL.

**Symptom.** Executing the definition of a unique index on `"Code"` indexed the column `code`.

**Cause.** The view formatted the raw names.

**Fix.** `QuoteIdentifier`, which asks libpg_query's scanner for keywords. The key in a unique violation's detail is quoted too, as in
PostgreSQL.

**Test.** The script of this name, which failed before.

**Cost.** None.
