# A pg_catalog that is generated from the schema

**Problem.** psql, pg_dump, JDBC and every ORM read `pg_catalog`, each with its own queries.

| Option | Cost |
|---|---|
| Recognize each tool's queries | Breaks with each release of a tool, and gives wrong answers for similar text |
| Store the catalog in `pg_class` and its siblings, as PostgreSQL does | A migration of every cluster, and many rows to write and keep consistent in each schema change |
| **Generate rows from the catalog when a statement reads them** | A lookup of one table generates the rows of all tables |

The tools' queries run on the ordinary executor. A system table has no index, so a join to it builds a hash table once for each statement.
A table's definition lists PostgreSQL's columns with their types and defaults, and its generator sets only the columns that vary.

The catalogs of features that do not exist are present and empty, which is the true answer. A catalog whose true answer is not generated
is absent, and gives 0A000, so that a tool fails instead of seeing nothing.

`test_sql_catalog.py` requires that psql and pg_dump print the same text for Hexad as for PostgreSQL.
