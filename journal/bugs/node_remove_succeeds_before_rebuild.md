# `hexad node remove` succeeded for a node with copies while etcd awaited its rebuild

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After a refused rebuild the command removed a node that was down, and the rebuild then failed for lack of its table.

**Cause.** The empty etcd lists no copy of any node, and the command accepts a node that has never registered.

**Fix.** `RemoveNode` is refused while etcd has no volume, if a rebuild has begun or a node reports the loss.

**Test.** `backup/node_remove_succeeds_before_rebuild`.

**Cost.** None.
