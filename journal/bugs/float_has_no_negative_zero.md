# Floats had no -0

**Symptom.** `0::float8 * -1` and `round(-0.3::float8)` gave 0, where PostgreSQL gives -0.

**Cause.** A float is held as an integer that sorts as it does, so equal floats were identical.

**Fix.** -0 has the one integer that no other float had, and comparisons and keys map it to 0. A float key therefore loses information, and the
row stores the column too. No release has float columns. Negation subtracts from -0, and `abs` and `avg` follow PostgreSQL.

**Test.** `float_zero_cases.sql`, compared with PostgreSQL by `test_sql_schema.py`. It failed before.
