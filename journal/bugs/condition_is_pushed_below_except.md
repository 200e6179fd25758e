# A condition was pushed below `EXCEPT`

**Found by** an independent, model-run test of queries against PostgreSQL 15.

**Symptom.** `WHERE scale(amount) = 2` on an `EXCEPT` returned a row that the right operand removes, and a cast failed on such rows.

**Cause.** The condition was copied into both operands, although it can tell equal values apart.

**Fix.** As in PostgreSQL, nothing is pushed into `EXCEPT`, nor into an `INTERSECT` that contains one or converts a column. A condition on a
grouped query now follows that query's own `HAVING`, which it used to overtake.

A related lead was that a failing cast shows rows that a view hides. PostgreSQL 15 does so too without `security_barrier`, which Hexad
refuses, and the manual now says it.

**Test.** `tests/cases/queries/condition_is_pushed_below_except.py`, and `evaluation_order_cases.sql`.

**Cost.** A condition on an `EXCEPT` no longer uses its operands' indexes. Not timed.
