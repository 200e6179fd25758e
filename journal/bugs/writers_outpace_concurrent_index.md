# Writers outpaced CREATE INDEX CONCURRENTLY

**Found by** an independent, model-run test of 0.3.0.

**Symptom.** Each round of its change log was longer than the last.

**Cause.** One thread applied what all writers logged, until a log was short.

**Fix.** After the scan, writers maintain the tree themselves, so the log ends. [The decision](../decisions/index_builds.md#without-
excluding-writers) has the design.

**Test.** `limits/writers_outpace_concurrent_index`.

**Cost.** Each logged entry reads its row. The build was not timed again.

**Remaining.** On a busy machine the case's build took 26 to 39 s, and once, at a load average of 180, exceeded its 45 s. Of 26 s, 7 s went to locking entries,
probably in waits for writers, and most of the rest to page reads. Batches of 512 took as long, and of 2,048 longer. Postponing locked entries is untried.
