# An oversized commit read its leaves 16 times, and could not be cancelled

**Found by** an independent, model-run test of the engine.

**Symptom.** A commit of 30,000 leaves with a cache of 16 MiB ignored a cancel request, and failed with 54000 after 482,889 page loads.

**Cause.** Only pinned pages counted towards the limit, and pinning starts after eight failed attempts. No wait of a commit or a page read tested the interrupt flag.

**Fix.** Once a commit has to load leaves, it counts the distinct ones, and fails as soon as they exceed the limit. `CallContext` carries the interrupt flag. Waits for
page reads, frames, admission and other commits poll it every 500 ms, and the last check directly precedes the attempt, which does not suspend before its LSN.
The volume's read cannot be interrupted, so one that has taken 500 ms starts again in a fiber that the session can leave behind.

The first version passed the flag only to a transaction's final commit and to bulk batches. An independent, model-run test of it found that TRUNCATE, CREATE INDEX and bulk
loads ignored a cancel while they committed their new tree. Every commit now takes its caller's context, with the statement's deadline.

**Tests.** `AStatementsOwnCommitsEndAtAnInterruptionOrItsDeadline`, `RefusesAnOversizedCommitAfterReadingAtMostOneCacheOfLeaves` (32,474 reads before, for a cache of 512 pages) and `APageReadCanBeInterrupted` in tests/unit/engine/btree/commit_waits_test.cc.

**Cost.** A page read that takes over 500 ms is sent once more. A commit between the documented limit and the cache's size, which could succeed by chance, fails more often.
