# `DISTINCT ON` was applied after a set-returning function

**Found by** an independent, model-run test of queries against PostgreSQL 15.

**Symptom.** `SELECT DISTINCT ON (a) a, unnest(tags) ... ORDER BY ...` lost rows, and returned one of an older version. `NULL +
generate_series(1, 3)` gave three rows instead of one.

**Cause.** The functions always ran before the sort, and even if constant folding had removed their last use.

**Fix.** With an `ORDER BY`, they run after the sort and `DISTINCT ON`, unless a key needs them. An unused call is dropped. A call inside
`CASE`, `COALESCE`, `AND`, `OR` or `NOT` gets PostgreSQL's error.

**Test.** `tests/cases/queries/distinct_on_drops_set_function_rows.py`, and `evaluation_order_cases.sql`.

**Cost.** Such a sort keeps all its rows despite a `LIMIT`, as in PostgreSQL, since a call may give none. Not timed.
