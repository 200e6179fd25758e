# RE2's dialect showed through

**Found by** an independent, model-run test of queries against PostgreSQL 15.

**Symptom.** `~*` accepted U+212A as an ASCII letter, `{04}` was text, and `([a-z]{1,63}\.){1,20}` gave 2201B.

**Cause.** The translation passed most of a pattern to RE2 unchanged.

**Fix.** `ParseRegex` parses PostgreSQL's syntax, and RE2 gets only explicit sets of code points, with nested bounds expanded.

**Test.** `tests/cases/queries/regex_dialect_differences.py`, and `test_sql_regex.py`, which compares random patterns with PostgreSQL.

**Cost.** A pattern that RE2 accepted and PostgreSQL does not, such as `a{256}`, now gives 2201B, except in [a stored expression](upgrade_rejects_stored_regex.md). Not timed.
