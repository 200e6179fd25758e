# Deleting a parent failed beside an open change of its child

**Found by** an independent, model-run test of transactions.

**Symptom.** `NO ACTION` gave 23503 at once while the only child was being deleted. `CASCADE` gave 40001 under READ COMMITTED after the child's
primary key had changed.

**Cause.** The check did not wait for the child's lock, and the action let its scan's error through.

**Fix.** Before a check reports a referencing row, it waits for that row's lock and looks again. Under READ COMMITTED, an action whose scan fails with
40001 starts again at a new snapshot, at most 100 times.

**Test.** `tests/cases/transactions/foreign_key_fails_instead_of_waiting.py`. `test_sql_isolation.py` compares variants with PostgreSQL.

**Cost.** A failing check also waits for an open update of the child's other columns, where PostgreSQL fails at once.
