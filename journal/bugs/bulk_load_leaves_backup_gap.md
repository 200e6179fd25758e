# A bulk load left gaps in the backup

**Found by** [a run at 600 nodes](gap_filler_misses_last_chunk.md), where all three archivers fell behind the servers' backlog several times.

**Symptom.** The load's times could not be restored. Filling the gap from the nodes recovers its redo, but not its times.

**Attempt to reproduce.** On one overloaded machine, 2 GiB of COPY on eight connections reached only 17 MB/s, and left no gap with default settings.
Pausing the replica or the controllers during a load of five backlogs left one in 2 of 2 runs. Which of them was slow at 600 nodes is still unknown.

**Cause.** The backlog's size ignored the archivers. They follow replicas, and notice a stalled one only after 2 s. By then the writer had dropped the same redo,
at any rate above 32 MB/s with the smallest default backlog.

**Fix.** Each archiver reports its position four times a second. The writer keeps the redo after the highest one, in up to eight times `replica_backlog` more, and at most 1 GiB more.
It releases that memory once an archiver has the redo, after 60 s, or when the limit is passed. No commit waits.

Rejected: a larger default backlog costs that memory on every server under any load. Following the writer makes it send three more copies of the redo.

**Still possible.** A load that stays faster than every archiver passes any limit, and leaves a gap. Only delaying commits could prevent that.

**Test.** `test_bulk_load_that_outruns_the_backlog_leaves_no_gap`, `RedoBacklogTest.RetainsRedoThatNoArchiverHasUpToALimit`.

**Cost.** That memory on the writer while all archivers lag: up to 512 MiB with a cache of 1 GiB or less. Twelve small requests a second to each server. Not timed.
