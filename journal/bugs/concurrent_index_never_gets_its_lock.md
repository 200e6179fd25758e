# CREATE INDEX CONCURRENTLY never got its lock

**Found by** an independent, model-run test of 0.3.0.

**Symptom.** It did not end while transactions of over 20 ms overlapped, and each attempt held up all writers.

**Cause.** Each step asked for the table's write lock for 20 ms.

**Fix.** The build commits each state under a shared lock, and waits for the transactions that were writing then. [The
decision](../decisions/index_builds.md#without-excluding-writers) has the design.

**Test.** `limits/concurrent_index_never_gets_its_lock`, and `ConcurrentIndexTest.BuildEndsBesideOverlappingTransactionsAndDelaysNone`.

**Cost.** Format: three more states of an index. One test of an empty list when a table lock is released. During a build, writes to its
table defer no locks.
