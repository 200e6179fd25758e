# `hexad verify` passed while a copy's files were damaged

**Found by** an independent, model-run test of the storage node, which saw it in the cases of
[a damaged index](repaired_page_file_fails_at_restart.md) and [a damaged WAL](obsolete_wal_damage_loses_volume.md).

**Symptom.** `verify` printed "OK" for nodes that could not start again. It also passed silently after a damaged page, because it
waited for the repair.

**Cause.** It compared only the pages that each node builds, for which a running node reads neither its manifest, nor an index, nor
the WAL of redo that is in memory.

**Fix.** After the pages, the writer has each node with a full voter make one pass of the scrubber's file check, at half of the
disk's speed. Nodes also report damaged pages. The verification goes on to its end, so that one run finds all damage and starts
every repair, and then fails with the first report of each node. The status is not `DataLoss`, which means that copies differ.

The check is a field of `DigestPagesRequest`. A request type of its own would make a node of 0.2.0 close the connection, with the
page reads on it. Such a node takes the request for one beyond its last page, so its files are not checked.

**Tests.** `test_verify.py::test_damaged_file_is_reported_and_repaired` damages a page, an index, the WAL and the manifest. All four
failed on 6d5c0c9. `CheckReportsEachKindOfFile` and `CheckReportsAnOlderManifest` in `damaged_files_test.cc` test the node's side.

The promise check corrupts files and then verifies. It now repeats a verification that names only the nodes that it has corrupted, until
one passes. Any other failure is still a violation.

**Cost.** `verify` also reads each node's indexes and the WAL that a start would replay, normally at most 1 GiB. It exits 1 after damage
that has been repaired by then. Two messages have new optional fields.
