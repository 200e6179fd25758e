# `EXISTS` evaluated its select list

**Found by** an independent, model-run test of queries against PostgreSQL 15.

**Symptom.** `EXISTS (SELECT 1 / 0 FROM lines)` failed, and `EXISTS (SELECT nextval(...))` drew a value.

**Cause.** Only a `LIMIT 1` was added.

**Fix.** The outputs, `DISTINCT`, `GROUP BY` and `ORDER BY` are discarded under PostgreSQL's conditions. They are still kept under a `LIMIT`
that is not a literal, and a constant error in a nested subquery, as in `EXISTS (SELECT (SELECT 1 / 0))`, is still raised while planning.

**Test.** `tests/cases/queries/exists_evaluates_select_list.py`, and `evaluation_order_cases.sql`.

**Cost.** None expected; not timed.
