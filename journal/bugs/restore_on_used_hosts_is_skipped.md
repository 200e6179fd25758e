# A restore on hosts with data was skipped silently

**Found by** an independent, model-run test of backup and restore.

**Symptom.** A restore that was deployed over existing data directories gave a healthy cluster with the old volume.

**Cause.** Any volume in etcd ended the restore.

**Fix.** `init` draws the volume's id. The coordinator records it in etcd before it fills a copy. Nodes refuse to start, and controllers
report why, if etcd has another volume or another unfinished restore. Used disks with an empty etcd were already refused.

**Test.** `backup/restore_on_used_hosts_is_skipped.py` and `CreatesTheVolumeOfItsSpecAndRefusesTheEtcdOfAnotherRestore`.

**Cost.** One more etcd read at the start of a restored cluster's node. Format: `RestoreSpec.volume_id`, and the key `/hexad/restore`.
