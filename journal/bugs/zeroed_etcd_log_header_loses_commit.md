# An etcd member voted with a shortened log

**Found by** an independent, model-run test of etcd's members with damaged files.

**Symptom.** Four of the five members that had committed a user had a zeroed block in their newest log file. After a power loss the user was
gone.

**Cause.** Zeros were taken for the end of a preallocated file, or for a torn write, as etcd itself does.

**Fix.** A file without a first record is damage, because etcd's `WAL.cut` syncs the first records before it renames the file. A second
independent test zeroed a later block, so a start now also searches the rest of the file. Entries, a hard state and any further record, with
chained checksums, prove a completed sync after the gap, which no torn write leaves. A gap in the last batches cannot be told from a torn
write, so such a member counts as one with an old disk.

**Test.** The script of this name and `disks/zeroed_etcd_log_block_loses_commit`, which failed before.

**Cost.** Each start of a member reads the rest of its newest log file, up to 64 MB.
