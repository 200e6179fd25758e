# The status page is green while an added node has never started

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After `hexad node add`, with the node not started, the page was green with "6 of 6" nodes up, while `hexad status --wait` failed.

**Cause.** A controller knows the nodes that have registered in etcd, and those in the `process.toml` of its start. The new node is in neither.
Only the command, which reads the cluster file, can list it.

**Not fixed.** The controller's host has no record of the node, so a fix needs a new record in etcd or a new request, which a patch release
does not add. Such a node holds no copy. The manual now states the exception.

**Test.** The script of this name in `tests/cases/operator` is expected to fail.
