# A named `ROLLBACK` got 53200 at the memory limit

**Found by** an independent, model-run review of the SQL layer.

**Symptom.** A session whose named statements had reached the limit could not prepare `ROLLBACK` under a name.

**Cause.** Only Bind exempted the statements that end a transaction. Parse charged them, and so did a Bind that no Execute followed at once.

**Fix.** If a limit refuses them, they use a reserve of 64 KiB in each session. A complete exemption would have left their memory unbounded.

**Test.** `RetainedMemoryTest.SessionAtItsLimitCanEndItsTransactionWithNamedStatementAndPortal` failed without the fix.

**Cost.** The reserve holds a few dozen such statements. Beyond that, only unnamed statements and simple queries can end the transaction.
