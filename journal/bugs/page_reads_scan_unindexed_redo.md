# Page reads took unbounded memory while redo exceeded `redo_memory`

**Found by** an independent, model-run test of the limits.

**Symptom.** With one idle snapshot and `redo_memory` of 32 MiB, nodes grew to 600 to 1,500 MiB, and updates took up to 10 s.

**Cause.** Each read of a page with records that were only in the WAL read and decoded all such chunks, 16 at a time whatever their size. Nothing
limited or shared these passes, and a batch started one for each of its pages.

**Fix.** `ReadPages` queues such a read at its copy, where it holds no page and no chunk. The first in the queue builds up to about 2,048 queued pages
in one pass, which reads `max_fetch_bytes` at a time and yields while it decodes. A node runs two passes at a time. A pass locates the stored
images, the indexed records and the chunks when it starts, so a materialization during the wait opens no gap.

**Test.** `PinnedPagesTest.ConcurrentReadsOfUnindexedRedoShareTheirPassesOverTheWal` counts the WAL reads of 200 concurrent reads in the simulator.
`tests/cases/limits/page_reads_scan_unindexed_redo.py` measures the memory, but showed the bug only with some timings.

**Cost.** Such a read may wait for the pass in progress. Other reads do not queue. Not timed.
