# Under a load beyond the cache, a commit of 20,000 rows took 30 s

**Found by** repeating an old report, which had blamed a small `redo_memory` and [could not be reproduced](loosened_checks.md) with a large cache.

**Symptom.** Beside a saturating ledger of 300,000 accounts, with a 16 MiB cache, the `COMMIT` of an update of 20,000 adjacent rows took 28 to 31 s.
With 512 MiB and the same `redo_memory` it took 0.04 s. Other commits were not delayed, and nothing was lost.

**Causes.** The commit's read-ahead counted 32 writes, which is less than one such leaf, so it loaded its leaves one at a time. Meanwhile the ledger
evicted the first ones. Only new pages counted towards pinning after the first failure, so the commit loaded all leaves eight times before it pinned them.

**Fix.** The leaves that a commit of 256 writes or more has had to load count towards pinning, and its read-ahead counts leaves.

| Commit of 20,000 rows, on four cores of a busy machine | Before | Pinning | Both |
|---|---|---|---|
| Update, without log nodes | 28 to 31 s | 1.6 to 5.6 s | Not measured |
| Update that doubles the rows, with log nodes, one run | Not measured | 6.9 s | 0.9 s |
| Delete, the same | Not measured | 13.9 s | 2.7 s |

**Rejected.** Counting all of the commit's leaves. A commit that fails once because a partial leaf must split would then pin, which reads each of its other partial leaves whole, one at a time.

**Tests.** `CommitWaitsTest.PinsItsLeavesOnceOtherReadsHaveEvictedThem` (nine restarts before) and `LoadsLeavesConcurrentlyThatEachHaveManyWrites` (one read at a time before).
