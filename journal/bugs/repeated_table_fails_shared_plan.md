# A shared query that named a table twice failed after any schema change

**Found by** `tests/integration/test_sql_equal_statements.py`, once it had subqueries. No release had the bug.

**Cause.** A statement whose plans are all in use makes another, which must use the same tables. After a schema change, that plan took its first table from the
group's catalog part and the others from the current one. So it listed one table twice, and the comparison failed with XX000.

**Fix.** It compares the sets of OIDs.

**Test.** `SharedPlanTest.QueryThatNamesATableTwiceGetsAnotherPlanAfterASchemaChange`.
