# SET CONSTRAINTS took the transaction's snapshot

**Found by** an independent, model-run test of transactions.

**Symptom.** Under REPEATABLE READ, a query after `SET CONSTRAINTS` and `LOCK TABLE` missed an earlier commit. `SET TRANSACTION` failed with 25001.

**Cause.** Its plan had the class of a read.

**Fix.** It is a session command, which reads the latest catalog. Only a statement that runs at the transaction's level fixes its modes, so `SET
TRANSACTION` may also follow `LOCK TABLE`.

**Test.** `tests/cases/transactions/set_constraints_takes_snapshot.py`. `test_sql_isolation.py` compares variants with PostgreSQL.

**Cost.** None.
