# Names resolved differently than in PostgreSQL

**Symptom.** `search_path` ignored `pg_catalog` and `information_schema`. The schema in `SCHEMA.TABLE.COLUMN` was ignored, so it could
qualify an alias, or select another schema's table. A column could be named `xmin`. A short `\u` escape gave 42601.

**Fix.** The path keeps its system schemas, and `SessionCatalog::ResolveSystemView` decides between a view and a table. A schema must be that of
a table without an alias. New columns cannot have a system column's name; existing ones keep working. libpg_query returns no SQLSTATE, but it
returns the source file of the error, which tells the scanner's message from the parser's.

**Test.** `name_resolution_cases.sql`, compared with PostgreSQL by `test_sql_schema.py`. It failed before.
