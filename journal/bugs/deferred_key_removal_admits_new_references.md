# With a deferred foreign key, a deletion did not exclude new references

**Found by** an independent, model-run test of transactions.

**Symptom.** A reference to a row that an open transaction had deleted committed at once. The deletion then failed at its `COMMIT` with 23503.

**Cause.** The key was locked only by the deferred check.

**Fix.** The statement that removes the key locks it, and only the check is deferred.

**Test.** `tests/cases/transactions/deferred_key_removal_admits_new_references.py`. `test_sql_isolation.py` compares variants with PostgreSQL.

**Cost.** The key is locked from the statement on, as in PostgreSQL.
