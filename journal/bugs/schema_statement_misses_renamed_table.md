# A schema's rename or drop missed a renamed object

**Found by** an independent, model-run test of 0.3.0.

**Symptom.** The table stayed in a schema that no longer existed, and pg_dump failed.

**Cause.** Both statements listed the contents once, by name, and ignored a name that was gone after a lock wait.

**Fix.** `EraseSchema` lists the contents until there are none, so no caller can erase a schema that has any.

**Test.** `transactions/schema_statement_misses_renamed_table`.

**Cost.** One more listing.
