# A prepared statement reads its enum literal again: no bug

**Found by** an independent, model-run test, as a lead that was seen once.

**Symptom.** After `RENAME VALUE` has swapped the labels `x` and `y`, a prepared `WHERE v = 'x'` returns the rows that are now `x`.

**Result.** That is what its text means, and what a new statement returns. PostgreSQL 15 keeps the old value at first, and so returns
rows that print as `y`. After `ANALYZE` or `CREATE INDEX` on the table it gives Hexad's answer, so no program can rely on the old value.
Both systems were run with the same four schedules. Nothing was changed.
