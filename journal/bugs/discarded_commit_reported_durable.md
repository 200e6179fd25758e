# The volume library reported a discarded commit as durable

**Found by** checking the report of an independent, model-run test, that `Append` returns a commit's first LSN and the example waits for that one.

**Symptom.** The first LSN does no harm: the durable LSN only ever stops at a transaction's end. But if a program took the LSN of a commit with an unknown outcome
to the next writer, `WaitUntilDurable` returned OK although recovery had discarded the commit.

**Cause.** The wait only compared LSNs, and every LSN of a new epoch is above those that its cut made void.

**Fix.** For an LSN of an earlier epoch, `WaitUntilDurable` consults the cuts, and returns `NotFound` if it is void. Cuts are pruned, so this covers at least the last
512 recoveries. An older LSN counts as durable, because a page that has not changed since carries one. `TryAppend` returns the first and the last LSN, and the example uses the last.

**Tests.** `LibraryMisuseTest.CommitThatRecoveryDiscardedIsNotReportedDurable` failed before. `FirstLsnIsDurableOnlyWithTheLastRecord` already passed.

**Cost.** Three comparisons for each wait.
