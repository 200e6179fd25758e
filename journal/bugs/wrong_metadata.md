# The system views and error fields gave wrong metadata

**Found by** a trial of adoption with real tools.

**Symptom.** `information_schema.columns` showed no default for a column that had one. A constraint's error lacked its schema. Selecting a
column that PostgreSQL's view has and Hexad's omitted gave 42703, as if the query were wrong.

**Cause.** The views had a subset of the columns, and nothing recorded which were omitted. No code printed a stored expression.

**Fix.** `expression/deparse.h` prints expressions. The views of `information_schema` have all their columns, and an omitted column of
another view gives 0A000. Errors carry the schema.

**Test.** `test_sql_metadata.py` compares each with PostgreSQL. 31 of its 41 cases failed before.

**Cost.** None.
