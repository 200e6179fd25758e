# A site that returned under load never caught up

**Found by** an independent, model-run test of the storage node's files.

**Symptom.** With 160 MiB of data on disks of 400 MiB, two returning nodes became exhausted for good, and `INSERT` got 53100.

**Cause.** A copy with a hole logged the writer's chunks until the disk was exhausted, and kept up to 2 GiB of them. The transfer that
closes the hole needed their space. Trimming them was not enough: 48 bytes of redo before the hole also held every later WAL file, and the
transfer kept the materializer from that copy until no space was left.

**Fix.** Under 5/4 reserves of free space, a node keeps 1/16 reserve of detached chunks. Under two, a transfer pauses while its copy has
redo to materialize. Detached chunks were never acknowledged, and an interrupted transfer leaves the base and the SCL unchanged, so no
commit is at risk. Trimming under two reserves was tried first; a second independent test showed that transfers then repeated for as long as
the load lasted.

**Test.** `disks/detached_chunks_block_catch_up`, which failed before, and also with the trimming alone. Its transfer rate is a fifth of the
reporter's, whose script could pass on a busy machine. `disks/trimmed_chunks_repeat_transfer` guards against the first attempt.

**Cost.** A nearly full node may need further transfers, for the chunks that it has trimmed.
