# After a lock wait, LATERAL kept values of the old row version

**Found by** an independent, model-run test of transactions.

**Symptom.** A withdrawal that was guarded by a `LATERAL` expression overdrew the account.

**Cause.** Only the conditions of the locking query itself were evaluated again.

**Fix.** `optimizer/lock_plan.cc` also collects the conditions and outputs of the lateral subqueries that PostgreSQL flattens. They are evaluated
again with the same rows of their tables. A marker slot keeps a `LEFT JOIN` from finding a row that it did not have. As in PostgreSQL, a subquery with
an aggregate, a sort or a limit keeps its row.

**Test.** `tests/cases/transactions/lateral_keeps_old_row_after_lock.py`. `test_sql_isolation.py` compares variants with PostgreSQL.

**Cost.** Such a query keeps more columns until its rows are locked. Not timed.
