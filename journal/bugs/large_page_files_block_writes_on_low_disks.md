# Page files from 0.2.0, or from a larger reserve, still let a DELETE exhaust every node

**Found by** an independent, model-run test of [the first fix](delete_on_low_disks_blocks_all_writes.md).

**Symptom.** Rows were stored in 64 MiB files, and `disk_reserve` was then lowered to 64 MiB. Once the disks were low, a scattered `DELETE`
exhausted all nodes, each with about 55 MiB of dead images.

**Cause.** The new size limit applied only to new files, and cleaning needs space for all live pages of one file.

**Fix.** Cleaning also rewrites any file of over twice the limit, as soon as its live pages fit, whatever the level.

Not fixed: a node that is *already* so low at its first start that no such file fits. That takes a reserve of less than about 75 MiB. Freeing part of a
file would need holes punched into files that readers may be using.

**Test.** `LowSpaceTest.FilesOfAnEarlierSizeLimitAreSplitWhileThereIsSpace`, which failed without the change.

**Cost.** A node with a reserve under 1 GiB may rewrite its pages once, in the background, after the upgrade. No format or message changed.
