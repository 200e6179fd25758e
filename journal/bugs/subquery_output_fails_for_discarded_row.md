# A view's outputs failed for rows that the query discards

**Found by** an independent, model-run test of queries against PostgreSQL 15.

**Symptom.** A view with `amount / quantity` gave 22012 for a row that a join, a subquery, a `CASE` or a condition on an aggregate excludes.

**Cause.** A derived table computed all used outputs for all rows, and few conditions were pushed into it.

**Fix.** Conditions now reach `HAVING`, window partitions, `DISTINCT ON` keys and queries with set-returning functions, and may contain an
uncorrelated subquery. `HAVING` conditions that need no group move to `WHERE`. A plain subquery also returns the inputs of its outputs, and
its reader computes them where it uses them (`output_hoisting.cc`).

Merging the subquery into its reader would also have to rewrite the lateral references of other subqueries. So the outputs are still
computed for all rows if a `LATERAL` item reads the subquery, if they exceed 64 nodes, or for a condition on the nullable side of an outer
join. An unused constant output such as `1 / 0` still fails while planning.

**Test.** `tests/cases/queries/subquery_output_fails_for_discarded_row.py`, and `evaluation_order_cases.sql`.

**Cost.** As in PostgreSQL, an output is computed once for each use. Not timed.
