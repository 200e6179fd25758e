# A deferred foreign key failed for a row version that no longer existed

**Found by** an independent, model-run test of transactions.

**Symptom.** Under `MATCH FULL`, inserting `(1, NULL)` and updating it to a valid key failed the commit.

**Cause.** Rows were identified by a hash, so the checks of replaced rows could not safely be dropped, and ran last.

**Fix.** A pending check has its row's tree and `KeyFingerprint`, and is dropped when that row is replaced. The replacement queues its own check.

**Test.** `tests/cases/transactions/deferred_check_of_replaced_row_fails.py`, and `foreign_key_order_cases.sql`.

**Cost.** A pending check takes 24 bytes more of `work_memory`.
