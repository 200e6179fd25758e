# A statement with hexad_wait_for_lsn read dropped trees as empty

**Found by** an independent, model-run test of client histories.

**Symptom.** On a lagging replica, a statement that waited for a position and then read a table returned 0 rows if the table had been
rewritten in between.

**Cause.** The wait replaced the snapshot at which the statement had been planned and authorized.

**Fix.** After the wait, a statement that uses tables compares the catalog entries that its session has used with the new ones, and
fails with 40001 if one differs. Failing after any schema change was rejected, as it would fail beside every `TRUNCATE`.

**Test.** `tests/cases/history/wait_for_lsn_keeps_outdated_plan.py`; `CatalogSnapshotTest.WaitForLsnFailsOnlyIfThePlanIsOutdated`.

**Cost.** The 40001 also follows a change of a table that only an earlier statement of the session has used. Recording each statement's
own entries would cost every read.
