# A returning node repeated its transfer for as long as the load lasted

**Found by** an independent, model-run test of [the trimming of detached chunks](detached_chunks_block_catch_up.md), which caused it.

**Symptom.** With 1.95 reserves of free space and a light load, a node had not caught up after five transfers of 7 s, in one run of three.

**Cause.** The first transfer often ends just below the detached chunks, and peers that are short of space have released the log between
them. The second would reach those chunks, but the node became low during it and trimmed them, and so on. Traces of the free space showed
three avoidable uses of it, with a reserve of 100 MiB:

| Use | Size |
|---|---|
| The chunks that arrived during the previous transfer, which the current one supersedes | 24 MiB |
| Dead images. Cleaning needs the copy's lock, which consecutive transfers held | 18 to 40 MiB |
| Released WAL files, which were removed only after the next file had been zero-filled | Over 20 MiB, for 2 s |

Passing runs came within 7 MiB of the low level. The traced failure had 1.5 reserves, because on a busy machine the script's own 1.95 passed
17 runs of 17.

**Fix.** Under two reserves, a transfer drops the chunks that it supersedes, a repeated one waits up to 3 s for cleaning, and released WAL files
are removed at once. During a voter's repeated transfer, its chunks are trimmed only once the node is exhausted. Detached chunks were never
acknowledged, so no commit is at risk.

**Tests.** `disks/trimmed_chunks_repeat_transfer`, and LowSpaceTest.RepeatedTransferEndsUnderLoadAlthoughItMakesTheNodeLow, which is
deterministic and fails without the fix.

**Cost.** A node can stay low until its repeated transfer ends. With two such nodes, writes that add data get 53100 meanwhile. A transfer whose
pages and chunks do not fit above half a reserve still repeats until the load drops.
