# A volatile output that is also a sort key ran twice

**Found by** an independent, model-run test of the SQL layer.

**How it showed.** `SELECT pg_sleep(1) IS NULL FROM items ORDER BY 1` slept four times for two rows.

**Cause.** The sort key was a copy of the output's expression. The rows were therefore also sorted by other values than they showed.

**Fix.** The key and the output refer to one sort input ([the same change](terminate_with_limit_ends_all_sessions.md)). `FOR UPDATE`
evaluates the inputs again only if the locked version differs from the scanned one.

**Test.** `tests/integration/test_sql_side_effects.py`: the statements that order by a call failed without the fix.

**Cost.** As for that change.
