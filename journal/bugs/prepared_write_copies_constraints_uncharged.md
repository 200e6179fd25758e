# Named writes kept copies of constraints and defaults that no limit counted

**Found by** an independent, model-run test of the SQL layer.

**Symptom.** 1,479 named `INSERT`s into a table with a large `CHECK` or `DEFAULT` grew the writer by 321 MiB, with a `work_memory` of 16 MiB.

**Cause.** A plan's [estimate](session_memory_outside_limits.md) counted only the expressions that passed through the binder. The charge
also stayed the same when the statement was planned again for a changed table.

**Fix.** A write's estimate includes its table's checks and defaults, and planning again updates the charge.

**Test.** `RetainedMemoryTest.NamedWritesAreChargedForChecksAndDefaults` failed without the fix. The original script has this name in `tests/cases`.

**Cost.** A write is also charged for defaults that it does not use. The first execution after a schema change can get 53200.
