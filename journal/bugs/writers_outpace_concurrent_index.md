# Writers outpaced CREATE INDEX CONCURRENTLY

**Found by** an independent, model-run test of 0.3.0.

**Symptom.** Each round of its change log was longer than the last.

**Cause.** One thread applied what all writers logged, until a log was short.

**Fix.** After the scan, writers maintain the tree themselves, so the log ends. [The decision](../decisions/index_builds.md#without-
excluding-writers) has the design.

**Test.** `limits/writers_outpace_concurrent_index`.

**Cost.** Each logged entry reads its row.

**Later.** On a busy machine the case's build still took 26 to over 45 s, and failed in CI. Every step read pages in serial rounds:
[the decision](../decisions/index_builds.md#a-long-log-in-a-small-cache) has the phases and the fixes. `ConcurrentIndexTest.LongLogIsRepairedAroundLockedEntries`
covers the postponed entries.
