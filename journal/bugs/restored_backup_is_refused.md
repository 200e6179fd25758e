# A restored cluster was refused, and nothing said what opens it

**Found by** an independent, model-run test of the operator's procedures.

**Symptom.** Every directory of a stopped cluster was restored from one backup, without a reboot. The nodes refused to start with "the WAL ends
at ...", and asked for their own directories.

**Cause.** The refusal is right: the restart markers prove that commits are missing. But the message did not name them, and only their
removal or a reboot opens the backup.

**Fix.** If the WAL reaches every position that etcd and the manifest record, and only not the marker's, the refusal names the marker, what ends
the refusal, and that this gives up the commits since the backup. `hexad status` repeats it.

**Test.** `StorageNodeTest.RefusalNamesTheMarkerIfNothingElseShowsTheRollback`, which also checks that the node starts after a reboot.

**Cost.** None. Only a message changed.
