# Many conditions on a view ended the server

**Found by** an independent, model-run test of queries against PostgreSQL 15.

**Symptom.** 12,000 conditions on a view or a derived table, in `WHERE` or `ON`, killed the writer. So did 150 chained `WITH` queries with
nested calls.

**Cause.** Each pushed condition wrapped the filter in another `AND`, and each nested query substituted its outputs again. The passes over
expressions recurse without a check.

**Fix.** Conditions are appended to one flat `AND`. `SubstituteDefinitions`, through which the optimizer makes every substitution, gives up
beyond 400 levels. All copies of a statement share a budget of 1,000,000 nodes, since 20,000 conditions times 150 queries would otherwise
exhaust memory. A condition that is not pushed stays in its own query.

**Test.** `tests/cases/queries/pushed_conditions_overflow_stack.py`, and `QueryTest.PushedConditionsHaveBoundedDepthAndSize`.

**Cost.** None expected; not timed.
