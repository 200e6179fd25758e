# A rebuild in a volume's first seconds lost the engine's name

**Found by** an independent, model-run test of backup and rebuild.

**Symptom.** Every server exited with "the volume belongs to an engine that recorded no name".

**Cause.** The first claim sets the name, and nodes read it only at their next check of etcd, up to 10 s later.

**Fix.** `OpenAppendStream` carries the name, and the node syncs it before its first reply. So every node that has acknowledged redo has it. The fence
would have reached only three nodes, which may all be lost.

**Test.** `backup/early_rebuild_loses_engine_name`, and `KeepsTheEngineNameFromTheFirstCommitOn`.

**Cost.** One WAL entry on each node, once.
