# A suspended `ORDER BY ... LIMIT` kept its cutoff key outside every limit

**Found by** an independent, model-run test of the portals' memory limit.

**Symptom.** 36 portals with sort keys of 10 MB took 385 MiB under a `total_work_memory` of 64 MiB.

**Cause.** The sorter kept the first discarded key, which no budget counts, for the portal's lifetime.

**Fix.** It is freed when the input ends.

**Test.** The script of this name, which failed before.

**Cost.** None.
