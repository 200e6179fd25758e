# A correlated subquery on a view stored the view's wide inputs

**Found by** an independent, model-run test of the late fixes of 0.4.0.

**Symptom.** `SELECT (SELECT amount FROM amounts a WHERE a.reference = o.reference) ...` failed with 53200, unlike in 0.3.0.

**Cause.** [The earlier fix](hoisted_output_buffers_wide_column.md) considered joins and windows. A query that runs for each outer row also
builds a hash table.

**Fix.** An output that reads a possibly large column stays in its subquery there too.

**Test.** `queries/hoisted_output_buffers_wide_column_in_subquery`.

**Cost.** As in 0.3.0, such an output can fail for a row that the correlated condition discards (`queries/view_output_fails_before_join`).
