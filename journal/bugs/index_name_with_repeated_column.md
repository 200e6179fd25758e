# An index on `(a, a)` got another name than in PostgreSQL

**Found by** an independent, model-run review of the SQL layer.

**Symptom.** The generated name was `t_a_a_idx`, so a script's `DROP INDEX t_a_a1_idx` failed.

**Cause.** PostgreSQL numbers a column name that repeats, and the name generator did not.

**Fix.** It does so now.

**Test.** `CatalogTest.GeneratedIndexNameNumbersARepeatedColumn` failed without the fix. PostgreSQL 15 gives the test's names.

**Cost.** None. Existing indexes keep their names.
