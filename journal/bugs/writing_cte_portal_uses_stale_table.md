# A bound write in WITH ignored later schema changes of its session

**Found by** an independent, model-run test of transactions.

**Symptom.** After Bind, `CREATE UNIQUE INDEX` and Execute, the row had no index entry. After `TRUNCATE` it went to the dropped tree.

**Cause.** The plan was validated only at Bind.

**Fix.** It is validated when it is executed: see [the other bug of that path](writing_cte_portal_skips_foreign_keys.md).

**Test.** `tests/cases/transactions/writing_cte_portal_uses_stale_table.py`.

**Cost.** None.
