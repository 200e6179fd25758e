# A subquery with a volatile function counted as stable

**Found by** an independent, model-run test of queries against PostgreSQL 15.

**Symptom.** `CASE (SELECT nextval('s')) WHEN ...` called it for each `WHEN`, and an unused output of a derived table never did.

**Cause.** Nothing in a subquery expression recorded its side effects.

**Fix.** The expression has `has_side_effects`. `HasSideEffects` guards dropping it and binding it twice, and `CanEvaluateRepeatedly` guards
copies. An ordering comparison of rows refuses a correlated one with 0A000, as it does a volatile function. Each evaluation also invalidates
the CTEs and hash tables that depend on its operands.

Making it fully volatile was rejected: PostgreSQL uses such a subquery as an index or join key, which `WHERE id = (SELECT ... FOR UPDATE
SKIP LOCKED LIMIT 1)` relies on. One difference remains: written both in the select list and in `ORDER BY`, it runs twice here and once in
PostgreSQL.

**Test.** `tests/cases/queries/volatile_subquery_is_treated_as_stable.py`, and `evaluation_order_cases.sql`.

**Cost.** None expected; not timed.
