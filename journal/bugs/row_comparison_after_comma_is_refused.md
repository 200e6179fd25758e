# A row comparison after a comma was refused

**Found by** an independent, model-run test of clients and dumps.

**Symptom.** `SELECT true, (1, 2) = (1, 2)` gave 0A000.

**Cause.** The scanner's guard against `SET a = 1, (b, c) = ...` applied to every list.

**Fix.** It applies only between `SET` and the next `WHERE` or `RETURNING` of the same bracket level.

**Test.** `tests/cases/clients/row_comparison_after_comma_is_refused.py`, and `evaluation_order_cases.sql`.

**Cost.** None expected; not timed.
