# The page read timeout added up over the queries that waited for one page

**Found by** an independent, model-run test of the replicas.

**Symptom.** With storage paused, four queries for one row failed after 31 s and 61 s, and two were still waiting at 70 s.

**Cause.** Only a load's owner got its error. One waiter then became the next owner, with a new timeout. A read-ahead of an old version was repeated in the same way.

**Fix.** A load or upgrade that has used up the timeout fails all its waiters with 58030. Any other failure, the owner's cancellation or statement timeout included,
still lets a waiter repeat the read. A query that waited for a read-ahead which timed out fails too.

An independent, model-run test of that found that the timeout still began again when the owner was cancelled: 58030 came after 51 s. The pool now remembers for 10 s how much of
the timeout a cancelled read had used. The page's next read gets the rest, and at least an eighth. A review then found that this also shortened the read of a later,
unrelated query to 4 s, so it now applies only if another query was waiting for the cancelled read.

**Tests.** `ACancelledReadWithoutWaitersDoesNotShortenALaterRead`, `ACancelledReadDoesNotRestartThePageReadTimeout` and `AllWhoWaitForOnePageShareItsTimeout` in tests/unit/engine/btree/commit_waits_test.cc, which failed before.

**Cost.** Each unbatched read takes a mutex. A query that joins a read late fails with it, after less than 30 s of its own.
