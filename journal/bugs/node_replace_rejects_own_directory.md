# `node replace --directory ./disk` rejected the table that it had just written

**Found by.** An independent, model-run review of the fix for a repeated `node replace`.

**Symptom.** The command added the node, and then failed with "another host, port or directory", also when repeated.

**Cause and fix.** It compared the option with the normalized path of the cluster file. It now normalizes both.

**Test.** `operator/node_replace_rejects_own_directory`, which failed before. **Cost.** None.
