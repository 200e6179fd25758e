# Seven unlisted differences

**Found by** an independent, model-run test of queries against PostgreSQL 15.

**Symptom.** `string_agg(DISTINCT v, ',' ORDER BY v)` on `varchar` gave 42P10; a name that a join's alias hides gave 42712; `ntile` stayed
NULL after a NULL first argument; `nullif(timestamp, timestamptz)` moved a skipped time; `time '2024-01-01 24:00'` was midnight; `AT TIME
ZONE ' 5'` had the opposite sign; `enum_range(a, NULL)` and `array_to_json(a, true)` gave 42883.

**Cause.** In order: the comparison followed the coercion; names were checked before the alias; only the first row was read; the result was
converted back; the time was wrapped; the text was read as a setting's; an untyped argument never matched `anyenum`, and a signature was
missing.

**Fix.** Each follows PostgreSQL, except `array_to_json(a, true)`, which gives 0A000. NULLIF of a local time and a timestamptz is a function
of its own.

**Test.** `tests/cases/queries/unlisted_query_differences.py`, and `evaluation_order_cases.sql`.

**Cost.** A newly stored check or default can name that function, which older releases do not know.
