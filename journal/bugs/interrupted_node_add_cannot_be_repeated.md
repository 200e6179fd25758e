# An interrupted `hexad node add` could not be repeated

**Found by** an independent, model-run test of 0.3.0.

**Symptom.** The repetition failed on the duplicate name, and the node stayed removed in etcd.

**Cause.** Only `hexad node replace` resumed after the edit of the cluster file.

**Fix.** Both resume if the file has a matching node that does not run.

**Test.** `operator/interrupted_node_add_cannot_be_repeated`.

**Cost.** None.
