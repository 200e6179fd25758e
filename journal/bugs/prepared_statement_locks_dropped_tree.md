# After a rewrite, a prepared statement caused a false deadlock

**Found by** an independent, model-run test of schema changes under load.

**Symptom.** A second schema change failed with 40P01, although all sessions used different rows of one table.

**Cause.** The outdated plan of a statement with a subquery waited for the table's dropped tree. The schema change held that one, and waited
for the new tree, which the statement's transaction held.

**Fix.** A statement whose lock needs a wait is first planned again if that table has changed, as a single-table statement already was.

**Test.** `schema/prepared_statement_locks_dropped_tree`.

**Cost.** None without a wait.
