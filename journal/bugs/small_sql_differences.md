# Four unlisted differences from PostgreSQL

**Found by** an independent, model-run test of the clients.

**Symptom.** `current_setting(name, true)` and a POSIX time zone with daylight saving time failed after an earlier `COMMIT` of their query
string had run. `min` and `max` returned the first of equal numerics, not the last. 500 statements that name a column `atomic` got 54001.

**Cause.** The first two are missing features, but had the SQLSTATEs of mistakes. The nesting estimate took each `atomic` for `BEGIN
ATOMIC`.

**Fix.** Both features, and `pg_terminate_backend` with a timeout, give 0A000. Ties take the later value. `atomic` counts only after
`BEGIN`.

That tie rule is for numerics only: `min_max_of_bpchar_returns_last_equal` failed on a first version that applied it to all types.
A `min` that reads an index returns the first, as PostgreSQL's does. With an index on the rows 1.0 and 1.00, PostgreSQL 15 returned 1.0 from an
index-only scan, and after `ANALYZE` 1.00 from a sequential scan. No rule matches both, so docs/sql.md states the dependence on the plan.

**Test.** The script of this name, which failed before.

**Cost.** None measured.
