# A server's defaults exceeded its container's memory

**Found by** an independent, model-run test of deployments.

**How it showed.** Under a limit of 512 MiB, a scan (cgroup v1) and concurrent sorts (v2) each took the server beyond it.

**Cause.** Only cgroup v2 was read, and the three `total_*_memory` limits had fixed defaults of 7 GiB together.

**Fix.** The memory and CPU limits of cgroup v1 are read too. The totals are at most a quarter, an eighth and a sixteenth of the memory,
and the cache's default shrinks until all four fit with 192 MiB to spare.

**Test.** `ClusterConfigTest.DefaultMemoryLimitsFitTogether`, and the script `container_memory_limit.py`, which failed on 0.2.0.

**Cost.** Under 16 GiB of memory, sessions get 53200 earlier. Under 3 GiB, the default cache is less than half of the memory.
