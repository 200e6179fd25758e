# A site that returned under load never caught up

**Found by** an independent, model-run test of the storage node's files.

**Symptom.** With 160 MiB of data on disks of 400 MiB, two returning nodes became exhausted for good, and `INSERT` got 53100.

**Cause.** A copy with a hole logged the writer's chunks until the disk was exhausted, and kept up to 2 GiB of them. The transfer that
closes the hole needed their space. Trimming them was not enough: 48 bytes of redo before the hole also held every later WAL file, and the
transfer kept the materializer from that copy until no space was left.

**Fix.** A node that is low on space keeps 1/16 reserve of detached chunks. Under two reserves, a transfer pauses while its copy has redo to
materialize. Detached chunks were never acknowledged, and an interrupted transfer leaves the base and the SCL unchanged, so no commit is at
risk. Trimming sooner made transfers repeat for as long as the load lasted: a second independent test showed that for two reserves, and CI
for 5/4.

**Test.** `disks/detached_chunks_block_catch_up`, which failed before, and also with the trimming alone. Its transfer rate is a fifth of the
reporter's, whose script could pass on a busy machine. `disks/trimmed_chunks_repeat_transfer` guards against trimming too soon.

**Cost.** A low node may need further transfers for the chunks that it has trimmed, until the load drops.

A new copy's chunks are trimmed under 5/4 reserves, where its transfer stops. `disks/spare_wal_files_block_rebuild` failed without that.

The trimming still made transfers repeat on nodes that became low during one. [That has its own fix](trimmed_chunks_repeat_transfer.md).
