# `DATE $1` was accepted

**Found by** an independent, model-run test of SQL against PostgreSQL.

**Symptom.** Hexad ran `SELECT DATE $1`, which PostgreSQL refuses with 42601.

**Cause.** libpg_query extends PostgreSQL's grammar, so that it can parse normalized queries: it accepts a parameter in place of a constant.

**Fix.** `parser.cc` reports a syntax error at each position where only libpg_query accepts a parameter.

**Test.** `test_sql_metadata.py`, whose cases for this failed before.

**Cost.** None.
