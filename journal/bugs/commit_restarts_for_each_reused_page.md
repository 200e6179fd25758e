# A commit restarted once for each reused page

**Found by** an independent, model-run test of the engine.

**Symptom.** After point reads of a table and its DROP, an update of 36 values of 1 MiB had no reply after 90 s.

**Cause.** The freed leaves stayed cached as partial frames. An attempt that met one failed for that page alone, read it, and planned everything again.
A split of a partial leaf also reported one page for each attempt, until the commit began to pin its pages.

**Fix.** A new page takes over a partial frame as it is. The frame stops being partial only when the initializing record is applied, so an abandoned attempt
changes nothing. That record is exempt from the version check and ends the undo chain, so older snapshots read the former contents from the volume, as before.
If a load or an upgrade of the page is in progress, the attempt lists all such pages and waits for those reads. One failure lists all partial leaves that must split.

**Tests.** `ReusesPagesThatHavePartialFramesWithoutReadingThem` (131 restarts and then 54000 before) and `LoadsAllPartialLeavesThatItSplitsAtOnce` in tests/unit/engine/btree/commit_waits_test.cc.
`CellReadTest.PageOfDroppedTreeIsReusedWhileItsFrameIsPartial` proved that it reached its case by the probe of the needless read; it now uses the probe of the reuse.

**Cost.** None.
