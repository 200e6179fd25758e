# Other tables' schema changes hung a large statement and its thread

**Found by** an independent, model-run test of the clients' interface.

**Symptom.** While four sessions truncated their own tables, an `INSERT` of 30,000 rows into another never finished. It ignored its timeout
and a cancel request, and blocked the other sessions of its thread. Also, after any schema change a prepared statement read its
`timestamptz` literals again in the current `TimeZone`. PostgreSQL does that only if the statement's own table has changed.

**Cause.** A plan counted as current only while the session had the same catalog object, and every schema change replaces all of them. The
statement was planned again until no change had come meanwhile, in a loop without an interrupt check.

**Fix.** A plan is current while its table's stored catalog entry is unchanged. The entry names the table's trees, whose ids are never
reused. The loop also checks for an interruption.

**Test.** The script of this name in `tests/cases` and `CatalogTest.OnlyAChangeOfItsOwnTableMakesAStatementReadItsLiteralsAgain` failed
without the fix.

**Cost.** Each cached table keeps its entry's bytes. After another table's change, each execution compares them instead of planning once.
