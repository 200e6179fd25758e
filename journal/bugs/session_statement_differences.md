# Settings and feature names differed from PostgreSQL's

**Found by** an independent, model-run test of session statements.

**How it showed.** `SET work_mem` gave 42704 instead of the documented 0A000, `europe/dublin` and `replication=false` were refused,
`SET TIME ZONE 5.5` was shown as `5.5`, and messages named features as the parser does: "operator OP ANY", "ALTER SEQ".

**Cause.** The server knew only its own settings, did not read the value of `replication`, and printed enumerator names.

**Fix.** PostgreSQL 15's other settings, and custom ones with a dot, give 0A000. `replication` may be false. A table translates the
parser's names. Zones are covered by [another entry](small_differences_from_postgresql.md).

**Test.** `test_sql_input.py` asks for every name in `pg_settings`, and connects with `replication=false`.
`ParserTest.UnsupportedFeaturesAreNamed` has the messages. They failed without the fix.

**Cost.** None.
