# A suspended portal kept a stored row that no limit counted

**Found by** an independent, model-run test of the SQL layer.

**Symptom.** 199 named portals of `SELECT id` over rows of 2 MB grew the writer by 385 MiB, with a `work_memory` of 16 MiB and no error.

**Cause.** A portal was [charged](session_memory_outside_limits.md) for its output row, but not for the buffers of its scanner and cursor.
Its name was not charged either.

**Fix.** After each fetch, the row stream reports those buffers. A name of more than 256 bytes is charged while the connection keeps it.

**Test.** `RetainedMemoryTest.SuspendedPortalsAreChargedForStoredRowsThatTheyDoNotReturn` and `ExtendedQuery.NamesOfPortalsCountTowardsTheWorkMemory`
failed without the fix. The original script has this name in `tests/cases`.

**Cost.** A suspended portal counts a page and up to four copies of its largest row, so it can get 53200 sooner. Each fetch of a named portal
sums the sizes of its scanner's buffers.
