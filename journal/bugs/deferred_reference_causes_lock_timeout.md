# With defer_locks, a wait for a table lock failed with 55P03

**Found by** an independent, model-run test of transactions.

**Symptom.** After a deferred `INSERT` with a foreign key, a statement on a table that a schema change had locked failed after 10 ms.

**Cause.** While a deferred statement holds a key lock, every wait is speculative. Parse and Bind lock tables outside the code that handles that
failure.

**Fix.** After that failure, they take the deferred locks and wait again.

**Test.** `tests/cases/transactions/deferred_reference_causes_lock_timeout.py`.

**Cost.** None.
