# A repaired page file kept its damaged index, and its copy failed at the next start

**Found by** an independent, model-run test of the storage node.

**Symptom.** The last images and the index of one page file were zeroed on four running nodes, one after another. Each repaired
its pages, and `hexad verify` passed. After a restart four copies had failed, and the volume did not open.

**Cause.** Only a start read an index. Repair wrote the damaged pages to a new file, and the old file stayed in the manifest for its
other pages. The same held for everything else that only a start reads: a damaged or outdated manifest, a file that was
removed while the node had it open, and [the WAL](obsolete_wal_damage_loses_volume.md).

**Fix.** `repair/file_check.cc` verifies the manifest, the WAL and every index as a new process would: it opens each file by its
name, and reads it directly. The scrubber runs it in passes, and a page repair first checks the indexes of the files concerned. The
running node has every location in memory, so it moves a damaged file's live pages to a new file. That happens in the same
manifest as the page repair, so no crash leaves repaired pages beside a known bad index. Only images that pass their check are
moved, and the old file is deleted like any superseded one. A manifest that differs from the last one written is saved again.

An index that is damaged while the node is stopped, or within a pass of its stop, still fails the copy, which the controller
then rebuilds. Images do not store their sizes, so a start cannot reconstruct an index.

**Tests.** In `damaged_files_test.cc`, `RepairOfAPageAlsoReplacesItsDamagedIndex`, `DamagedIndexesAreReplacedWithoutPeers`,
`RemovedFilesAreReplaced` and `DamagedManifestIsWrittenAgain` restart the node with no peer running. All four failed with the checks
removed from the scrubber. `IntactFilesAreNeverReportedUnderLoad` covers files that are deleted or recycled during a check.

**Cost.** Up to 16 more reads a second on each node, each with an `open`. An index of a 64 MiB file of uncompressed pages has
128 KiB. The effect on latency was not measured. No format or message changed.
