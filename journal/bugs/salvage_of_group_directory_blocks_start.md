# A salvage by root still blocked the start if root owned the data directory

**Found by** an independent, model-run test of the fix for `salvage_as_root_blocks_node_start`.

**Symptom.** The node could not open its manifest.

**Cause.** The command became the directory's owner, which for a mount point can be root.

**Fix.** It becomes the manifest's owner.

**Test.** `operator/salvage_of_group_directory_blocks_start`.

**Cost.** None.
