# A subquery with a volatile function counted as stable

**Found by** an independent, model-run test of queries against PostgreSQL 15.

**Symptom.** `CASE (SELECT nextval('s')) WHEN ...` called it for each `WHEN`, and an unused output of a derived table never did.

**Cause.** Nothing in a subquery expression recorded its side effects.

**Fix.** The expression has `has_side_effects`. `HasSideEffects` guards dropping it and binding it twice, and `CanEvaluateRepeatedly` guards
copies. An ordering comparison of rows refuses a correlated one with 0A000, as it does a volatile function. Each evaluation also invalidates
the CTEs and hash tables that depend on its operands.

Making it fully volatile was rejected: PostgreSQL uses such a subquery as an index or join key, which `WHERE id = (SELECT ... FOR UPDATE
SKIP LOCKED LIMIT 1)` relies on. Written both in the select list and in `ORDER BY`, `GROUP BY` or `DISTINCT ON`, it still ran twice, so such a key is
now matched with the outputs by its syntax. `HAVING` now also evaluates the conditions that cannot fail first, as `WHERE` does: a volatile
call ran for groups that PostgreSQL had already removed.

**Test.** `tests/cases/queries/volatile_subquery_is_treated_as_stable.py`, `evaluation_order_cases.sql` and `test_sql_side_effects.py`.

**Cost.** None expected; not timed.
