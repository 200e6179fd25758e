# A write with IN (SELECT ...) stored its whole table

**Found by** an independent, model-run test of [another fix](membership_test_matches_other_row_after_lock.md).

**Symptom.** An `UPDATE` of two rows by an unindexed column gave 53200 on a large table.

**Cause.** The test had become a join, and the subquery, which is assumed to be small, became its outer side.

**Fix.** Without an index, the subquery is joined after the sources with which it is compared. It is then stored, and runs only if a row needs it.

**Test.** `tests/cases/queries/update_with_in_subquery_hashes_whole_table.py`, and `evaluation_order_cases.sql`.

**Cost.** None expected; not timed.
