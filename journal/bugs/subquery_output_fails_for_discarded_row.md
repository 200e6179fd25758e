# A view's outputs failed for rows that the query discards

**Found by** an independent, model-run test of queries against PostgreSQL 15.

**Symptom.** A view with `amount / quantity` gave 22012 for a row that a join, a subquery, a `CASE` or a condition on an aggregate excludes.

**Cause.** A derived table computed all used outputs for all rows, and few conditions were pushed into it.

**Fix.** Conditions now reach `HAVING`, window partitions, `DISTINCT ON` keys and queries with set-returning functions, and may contain an
uncorrelated subquery. `HAVING` conditions that need no group move to `WHERE`. A plain subquery also returns the inputs of its outputs, and
its reader computes them where it uses them (`output_hoisting.cc`).

A `LATERAL` item reads copies of the subquery's original slots, so its references need no rewriting. An unused constant output such as
`1 / 0` still fails while planning.

**Open** (`queries/view_output_fails_before_join`). An output is still computed for all rows:

- If it [reads a wide column](hoisted_output_buffers_wide_column.md) under a join or a window. Deferring it was tried, and gave 53200.
- If a comparison on the nullable side of an outer join reads it. The `CASE` that a deferred output needs there would keep the join from
  using a hash table, or from becoming an inner one. Other conditions defer it.
- If it exceeds 64 nodes. Without that bound, nested views double an expression at each level.
- If a `LATERAL` item reads that output, or any column of the subquery in a statement that locks or writes rows.

All four would end with a value that carries its error until it is used. That was not built: every operator would have to store such values.

**Test.** `tests/cases/queries/subquery_output_fails_for_discarded_row.py`, and `evaluation_order_cases.sql`.

**Cost.** As in PostgreSQL, an output is computed once for each use. Not timed.
