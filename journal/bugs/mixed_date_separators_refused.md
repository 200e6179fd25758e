# Dates such as `Jan 2-2024` were refused

**Found by** an independent, model-run comparison with release 0.2.0 and PostgreSQL 15.

**Symptom.** `'Jan 2-2024'`, `'2024 Jan-2'`, `'2-Jan--2024'` and `'2024-12-008'` gave 22007. Both others read them alike.

**Cause.** The [stricter date parser](small_differences_from_postgresql.md) allowed only one kind of separator in a date, once.

**Fix.** It reads these forms wherever PostgreSQL divides them into the same fields. Of 19,800 combinations of fields, separators and suffixes,
613 had this fault, and 71 still have. In those that were looked at PostgreSQL drops a character: the `Z` of `2-Jan-2024Z`, or a digit of
`2024-Jan008`. None is read differently from PostgreSQL.

**Test.** `test_dates_with_mixed_separators_are_accepted` in `tests/integration/test_sql_input.py` failed without the fix.

**Cost.** None.
