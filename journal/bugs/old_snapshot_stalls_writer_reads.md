# One idle snapshot on a replica made the writer's cache misses hundreds of times slower

**Found by** an independent, model-run test of the volume.

**Symptom.** With `max_snapshot_age = "1h"` and 64 MiB of redo memory, an idle snapshot stayed open during 120 MB of commits. A scan of
8 MB on the writer then did not finish in 40 s. Without the snapshot it took 0.12 s.

**Cause.** Redo pressure shortened a snapshot's life only to `max_snapshot_age / 32`, here 112 s. Until then the newest redo was held,
did not fit in memory, and each page read scanned it in the WAL.

**Fix.** Once held redo fills a node's redo memory, the lower limit of the age is at most 2 s, whatever `max_snapshot_age` is. With the default of
60 s it was below that already. Between 80% and 100% nothing changes.

Not fixed: reads still scan the WAL for each page while more than `redo_memory` is younger than 2 s, as after one commit of that size. That
needs a page index of the chunks that are only in the WAL.

**Test.** `ReadPointTest.GivesUpALongLivedSnapshotOnlyOnceItsRedoFillsTheMemory`. In the original script the scan took 0.04 s.

**Cost.** With `max_snapshot_age` above 64 s, a query whose snapshot holds back all of a node's redo memory fails with 72000 sooner than before.
Such reports need more `redo_memory`. No format or message changed.
