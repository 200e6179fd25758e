# A statement took its snapshot only after its upsert had waited

**Found by** an independent, model-run test of reports and exports.

**Symptom.** A subquery in `ON CONFLICT DO UPDATE` saw the commit that the statement had waited for.

**Cause.** READ COMMITTED acquires the snapshot at the first read, and an insertion only locks.

**Fix.** A plan of the general executor acquires the snapshot before it runs. The single-table plans read nothing after a wait.

**Test.** `tests/cases/reports/snapshot_is_taken_after_upsert_waits.py`. `test_sql_isolation.py` compares variants with PostgreSQL.

**Cost.** One snapshot for such a statement that reads no table; not timed.
