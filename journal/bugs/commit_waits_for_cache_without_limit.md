# A valid commit waited for the cache with no timeout

**Found by** an independent, model-run test of the engine.

**Symptom.** Behind twelve oversized commits, valid ones had no reply after 75 s.

**Cause.** The mutexes by which large commits and pinning commits take turns had no timeout, and each wait for a frame had 30 s of its own.

**Fix.** All of these end at the commit's one deadline, with 53200, or at an interruption. The mutexes stay first-in, first-out. A commit's own page reads do not
count against the deadline, so a large commit on slow storage still completes. Oversized commits now fail before they take a turn.

**Tests.** `AWaitForAnotherLargeCommitTimesOut` and `AWaitForAnotherLargeCommitCanBeInterrupted` in tests/unit/engine/btree/commit_waits_test.cc, which failed before.

**Cost.** A commit that would have succeeded after a longer wait is rolled back.
