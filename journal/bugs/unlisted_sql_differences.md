# Eight rare statements differed from PostgreSQL

**Found by** an independent, model-run test of SQL against PostgreSQL.

**Symptom.** `count()` and a check constraint as a conflict target had other SQLSTATEs, and `ON CONFLICT (id DESC)` was accepted. Five more
are in `sql/name_resolution_differences`.

**Cause.** The binder had no case for them.

**Fix.** The first three are fixed. No fix was tried for the other five, whose script is expected to fail. Refusing `xmin`,
`public.ALIAS.COLUMN` or a system schema in `search_path` would break programs that work, and libpg_query returns no SQLSTATE.

**Test.** The script of this name, which failed before.

**Cost.** None.
