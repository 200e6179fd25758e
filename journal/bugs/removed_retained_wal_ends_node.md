# A node exited when it recycled a WAL file that had been removed

**Found by** an independent, model-run test of the storage node.

**Symptom.** Old WAL files, kept only for peers, were removed under a running node. It later exited with "cannot rename". No data was lost.

**Cause.** Recycling took any error of the rename for a failed disk.

**Fix.** If the file is missing, the node logs that, and recycles another or creates one.

**Test.** `DamagedFilesTest.RemovedWalFilesThatNoCopyNeedsAreNotRecycled`, which failed without the change.

**Cost.** None. No format or message changed.
