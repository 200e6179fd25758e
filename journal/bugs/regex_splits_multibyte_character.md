# `\Y` split a character

**Found by** an independent, model-run test of queries against PostgreSQL 15.

**Symptom.** `regexp_replace('aéa', '\Y', '|')` stored invalid UTF-8.

**Cause.** RE2's `\B` also matches between two bytes of one character.

**Fix.** A match that does not start at a character is skipped, also for `~`.

**Test.** `tests/cases/queries/regex_splits_multibyte_character.py`, and `test_sql_regex.py`, which compares random patterns with
PostgreSQL.

**Cost.** None expected; not timed.
