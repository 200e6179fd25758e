# An etcd member voted with a shortened log

**Found by** an independent, model-run test of etcd's members with damaged files.

**Symptom.** Four of the five members that had committed a user had a zeroed first block in their newest log file. After a power loss the
user was gone.

**Cause.** A zero header ends a preallocated file, and was also accepted at offset 0.

**Fix.** A file without a first record is damage, because etcd's `WAL.cut` syncs the first records before it renames the file. A zeroed
block later in the newest file looks like a torn write, as it does to etcd, so such a member counts as one with an old disk.

**Test.** The script of this name, which failed before.
