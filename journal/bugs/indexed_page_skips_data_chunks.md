# With log nodes, a replica could read an outdated page after a failover

**Found by** an independent, model-run review of the tail index's assumptions. No random seed had shown it.

**Cause.** A read skipped storage if the index had the record that initializes the page, and so assumed that the index has every later record too.
A successor that is behind recovery's start catches up from data chunks, which the index ignores. Its backlog is then log batches, data chunks and the kept log. A replica
further behind gets all three as one range, which it keeps until the kept log is readable. For a page that the first part initializes and only the second changes,
it built the older version, and cached it. The successor itself, and any replica in the first frame after the log segment's use ends, had the same gap for a moment.

**Fix.** A data chunk raises its segment's position before the commit LSN covers it. So a read skips storage only if the initialization is above that position.
Batched reads always ask a copy, and were right.

**Test.** `LogPathTest.ReadIncludesRecordsThatArrivedAsDataChunks`, and the deliberate bug `indexed_page_skips_storage`. The random seeds' replicas
seldom lag by different amounts. `LaggingReplicasTest` makes them: 23 of 40 seeds detect the deliberate bug, and 900 found no other.
