# The page read timeout added up over the queries that waited for one page

**Found by** an independent, model-run test of the replicas.

**Symptom.** With storage paused, four queries for one row failed after 31 s and 61 s, and two were still waiting at 70 s.

**Cause.** Only a load's owner got its error. One waiter then became the next owner, with a new timeout. A read-ahead of an old version was repeated in the same way.

**Fix.** A load or upgrade that has used up the timeout fails all its waiters with 58030. Any other failure, the owner's cancellation or statement timeout included,
still lets a waiter repeat the read. A query that waited for a read-ahead which timed out fails too.

**Test.** `AllWhoWaitForOnePageShareItsTimeout` in tests/unit/engine/btree/commit_waits_test.cc, which failed before.

**Cost.** A query that joins a read late fails with it, after less than 30 s of its own.
