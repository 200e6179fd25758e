# FOR UPDATE did not exclude new references

**Found by** an independent, model-run test of transactions.

**Symptom.** A session locked an account, counted no entries and deleted it. The cascade deleted an entry that had been acknowledged in between.

**Cause.** A reference locks the key, and `FOR UPDATE` locked only the row. `LOCK TABLE ... IN EXCLUSIVE MODE` did not conflict with references
either.

**Fix.** `FOR UPDATE`, but not `FOR NO KEY UPDATE`, also locks the row's referenced keys, and `EXCLUSIVE` mode locks all of them. Either fixed order
of row and key would deadlock where PostgreSQL does not: with a writer that inserts an entry and then updates its account, or with one that does the
reverse. So the statement waits for neither lock while it holds the other. These locks are never escalated, which would also release the statement's
snapshot. They are charged to `total_work_memory`. After one, the transaction's references escalate at 100,000 instead of 1,000, because two such
escalations deadlock.

**Test.** `tests/cases/transactions/for_update_admits_new_references.py`. `test_sql_isolation.py` compares variants with PostgreSQL.

**Cost.** On a referenced table, `FOR UPDATE` takes one more lock of about 600 bytes for each row and referenced index, and waits for a transaction
that has escalated its references. Not timed.
