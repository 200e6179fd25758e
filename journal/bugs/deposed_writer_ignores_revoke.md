# A deposed writer ignored its successor's REVOKE

**Found by** an independent, model-run review of the code, as a lead. It was then shown on the released version.

**Symptom.** A REPEATABLE READ transaction on a paused writer read a table after the new writer had acknowledged a `REVOKE`.

**Cause.** Such a transaction confirms leadership once, for its snapshot. Privileges must be current at each statement.

**Fix.** Each statement of a restricted user confirms leadership, as under READ COMMITTED.

**Test.** `tests/cases/engine/deposed_writer_ignores_revoke.py`;
`CatalogSnapshotTest.RestrictedStatementNeedsLeadershipUnderRepeatableRead`.

**Cost.** Those statements wait while leadership cannot be confirmed. Not timed.
