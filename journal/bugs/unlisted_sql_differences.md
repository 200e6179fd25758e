# Eight rare statements differed from PostgreSQL

**Found by** an independent, model-run test of SQL against PostgreSQL.

**Symptom.** `count()` and a check constraint as a conflict target had other SQLSTATEs, and `ON CONFLICT (id DESC)` was accepted. Five more
were [fixed later](name_resolution_differences.md).

**Cause.** The binder had no case for them.

**Fix.** The first three are fixed.

**Test.** The script of this name, which failed before.

**Cost.** None.
