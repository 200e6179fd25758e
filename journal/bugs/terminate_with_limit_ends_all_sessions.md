# A volatile function ran for rows that the query did not return

**Found by** an independent, model-run test of the SQL layer.

**How it showed.** `SELECT pg_terminate_backend(pid) FROM pg_stat_activity ... ORDER BY backend_start LIMIT 1` returned one row and
ended all ten matching sessions.

**Cause.** The sort evaluated the select list for each candidate row. PostgreSQL evaluates a volatile output after the sort.

**Fix.** If an output or a sort key is volatile, `PlanSortInputs` divides the expressions. The sort carries the other outputs, the
keys and the columns that the volatile outputs need, and those are evaluated as OFFSET and LIMIT read rows. The sort's memory is still
bounded by the limit.

A test that lists each call, through the warning of `pg_cancel_backend` for an unused process id, showed more of the kind. All are fixed:

| Statement | Before | Now, as in PostgreSQL |
|---|---|---|
| `SELECT DISTINCT f() ... LIMIT 1` | Stopped early | Every row |
| `CASE f() WHEN a ... WHEN b` | Once for each WHEN, so no branch might match | Once |
| `x IN (f(), g())` | Stopped at the first match | All items |
| `count(f()), count(f())` | Computed once | Twice |
| `WHERE f()` with a sorted `FOR UPDATE`, or an `UPDATE` of the scanned key | Again after the lock | Again only if the row has changed |
| `WHERE f() AND a < 3` | Every row | See below |
| `pg_cancel_backend(1.5)` | Signalled process 2 | 42883 |

PostgreSQL orders the conditions of a WHERE clause by estimated cost and promises no order. Copying its costs would be approximate,
and an error could mean more calls. So volatile conditions come last.

The first version evaluated `SELECT f(), f() ... ORDER BY 2` once more than PostgreSQL, which takes every part of a postponed output
that equals a sorted value from the sort. `BindToInputs` now does that too.

**Test.** `tests/integration/test_sql_side_effects.py`. 30 of its first 46 statements differed from PostgreSQL without the fix.

**Cost.** None without a volatile function. With one, a sorted `FOR UPDATE` keeps each row's stored value in the sort. CASE and IN
mark their nodes with flags instead of new kinds, so the catalog's format is unchanged and 0.2.0 evaluates such a DEFAULT as it did.
