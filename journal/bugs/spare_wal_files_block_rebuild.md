# A replaced disk was not refilled

**Found by** an independent, model-run test of the storage node's files.

**Symptom.** A node that was wiped under load lost its first new copy for lack of space, and then got no other.

**Cause.** The attempt left 150 MiB of unused WAL files. The node deletes them only under two reserves, and did not report them as space
that it would free.

**Fix.** `ComputeReclaimableBytes` includes them.

**Test.** `disks/spare_wal_files_block_rebuild`, which failed before.

**Cost.** None.
