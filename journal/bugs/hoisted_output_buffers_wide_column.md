# A join or a window over a view stored the view's wide inputs

**Found by** an independent, model-run test of [another fix](subquery_output_fails_for_discarded_row.md).

**Symptom.** A join with a view of `(payload ->> 'amount')::int` gave 53200.

**Cause.** The reader computed the output, so its hash table stored `payload`.

**Fix.** Under a join or a window, an output that reads a string without a small limit, JSON, `bytea` or an array is computed in the subquery,
as in 0.3.0. A direct cast such as `code::int` is exempt, because it fails unless its input is short.

**Test.** `tests/cases/queries/hoisted_output_buffers_wide_column.py`.

**Cost.** Such an output can again fail for a row that the join discards.
