# A node could not start after root had salvaged its disk

**Found by** an independent, model-run test of 0.3.0.

**Symptom.** Every start ended with "Permission denied" for the manifest.

**Cause.** The command replaced the manifest with a file that belonged to its caller.

**Fix.** Run as root, `hexad node check-disk` first becomes the data directory's owner. The runbook's copy of renewed credentials now sets
their owner too.

**Test.** `operator/salvage_as_root_blocks_node_start`.

**Cost.** None.
