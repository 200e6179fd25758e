# A cursor WITH HOLD returned rows that were rolled back

**Found by** an independent, model-run test of reports and exports.

**Symptom.** `FETCH` returned uncommitted rows after `ROLLBACK`, `ROLLBACK TO` or a failed `COMMIT`.

**Cause.** The cursor stored its rows and discarded its portal, which was its only link to the transaction.

**Fix.** It keeps a portal mark. A rollback, a rollback to an earlier savepoint and a failed commit close the cursors that the transaction has
declared since.

**Test.** `tests/cases/reports/held_cursor_returns_rolled_back_rows.py`, and `test_sql_portals.py` against PostgreSQL.

**Cost.** None.
