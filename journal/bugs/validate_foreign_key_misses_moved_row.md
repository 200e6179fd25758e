# VALIDATE CONSTRAINT accepted a violated foreign key

**Found by** an independent, model-run test of transactions.

**Symptom.** An orphan whose primary key changed during the scan was never examined.

**Cause.** The scan takes a new snapshot every 250 ms, and an update that keeps the referencing columns is not checked.

**Fix.** While a foreign key is not validated, a primary key change looks up the row's parent. If there is none, it takes a shared lock that a
validation takes exclusively. So an orphan stays in place during the scan, and other rows wait for nothing. One snapshot for the whole scan could
expire, and failing the update would differ from PostgreSQL.

**Test.** `tests/cases/transactions/validate_foreign_key_misses_moved_row.py`.

**Cost.** One lookup for such a key change. Moving an orphan waits for a running validation, and a validation for an open transaction that has moved
one.
