# A write in WITH could skip all foreign keys

**Found by** an independent, model-run test of transactions.

**Symptom.** If Execute was not yet buffered at Bind, `WITH e AS (INSERT ...) SELECT ...` committed an orphan, and a `DELETE` did not cascade.

**Cause.** Bind opened every portal whose root is a `SELECT`. An opened portal ran on a path of its own, which did not process the queued foreign key
changes, and the commit discarded them.

**Fix.** A plan that writes is not opened at Bind, and `SessionPortal::Open` refuses one. Portals and deferred statements share `RunStatement`, which
validates, executes and finishes. A commit with unprocessed changes fails with XX000. `CREATE INDEX CONCURRENTLY`, which commits internally, first
closes the portals that hold a snapshot.

**Test.** `tests/cases/transactions/writing_cte_portal_skips_foreign_keys.py`, and `test_sql_portals.py` against PostgreSQL.
`test_sql_execution_paths.py` sends random writes by every path.

**Cost.** None expected; not timed.
