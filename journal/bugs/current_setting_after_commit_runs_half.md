# A string with an unsupported setting or a system column after COMMIT ran its first part

**Found by** an independent, model-run test of the fix for unsupported commands after COMMIT.

**How it showed.** `BEGIN; UPDATE ...; COMMIT; SELECT current_setting('work_mem')` committed the update and then failed with 0A000.
`SELECT ctid` did the same with 42703.

**Cause.** The check of the whole string only plans each statement, and looks for 0A000. The setting was looked up at execution, and
a system column was taken for a missing one.

**Fix.** The binder refuses a constant name of an unsupported setting, and PostgreSQL's six system columns, with 0A000. A name that
is computed is still found only when the statement runs.

**Test.** Two more statements in `tests/integration/test_sql_query_strings.py`. They failed without the fix.

**Cost.** Such a call is refused even in a branch that is never evaluated.
