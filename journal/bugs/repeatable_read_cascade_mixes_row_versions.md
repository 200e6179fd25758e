# After a referential action, REPEATABLE READ deleted the wrong rows

**Found by** an independent, model-run test of transactions.

**Symptom.** A row that another transaction had changed from `draft` to `settled` was deleted by `WHERE state = 'draft'`. Other index scans gave
XX001.

**Cause.** An action runs as a READ COMMITTED statement, so it wrote the latest version of a row. Later statements saw that version beside the index
entries of the snapshot's version, and did not check a row that the transaction had written.

**Fix.** While a transaction has a snapshot, the engine compares each row that it locks or inserts with that snapshot, whatever the statement's level
(`MustMatchSnapshot`). The action still finds its rows in the latest state, so it also fails for a row that was inserted since. That is PostgreSQL's
40001.

**Test.** `tests/cases/transactions/repeatable_read_cascade_mixes_row_versions.py`. `test_sql_isolation.py` compares variants with PostgreSQL.

**Cost.** Actions under REPEATABLE READ can now fail with 40001; the manual had said that they never do. Not timed.
