# After a lock wait, IN (SELECT ...) updated a row that PostgreSQL skips

**Found by** reading, during an independent, model-run test of transactions.

**Symptom.** If the row's new version matched another row of the subquery than its old version had, the statement changed it.

**Cause.** PostgreSQL runs the test as a join, and checks the new version against the joined row. Hexad did so only for an indexed column.

**Fix.** In a query that locks rows, every uncorrelated `IN (SELECT ...)` among the conjuncts of `WHERE` is a join. A correlated one, and `EXISTS`,
still run again for the new version; docs/sql.md lists that difference.

**Test.** `membership_keeps_its_row` in `test_sql_isolation.py`.

**Cost.** Not timed.
