# A sum over a moving frame took quadratic time

**Found by** an independent, model-run test of queries against PostgreSQL 15.

**Symptom.** `sum(amount) OVER (... ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)` did not finish 100,000 rows in 10 s.

**Cause.** The frame was computed again whenever its start moved.

**Fix.** When it is computed again, so are all its suffixes. Later frames merge a suffix with the rows that have followed, so each row is
read at most twice. Subtracting rows was rejected: it would keep the scale of a numeric that has left, and cannot serve `min` or `max`.
Floats, strings, arrays and volatile arguments are still computed again, as in PostgreSQL. A subscript now decodes an array only up to
its element, which is still linear.

**Test.** `tests/cases/queries/moving_window_frame_takes_quadratic_time.py`, and `sql_query_cases.sql`.

**Cost.** One aggregate state for each row of the frame, in `work_memory`. Not timed.
