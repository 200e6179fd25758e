# A repeated deferred statement could write to another table

**Found by** reading, during an independent, model-run test of transactions.

**Symptom.** With `hexad.defer_locks`, an `UPDATE` that had returned its tag was repeated on a table that had since been created earlier in
`search_path`.

**Cause.** A repetition resolves the statement's name again.

**Fix.** A deferred statement remembers its table. If the name means another one, the repetition fails with 40001, like one that no longer finds its
row.

**Test.** `test_repeated_statement_keeps_its_table` in `test_sql_portals.py`.

**Cost.** None.
