# The tail of replica reads with log nodes

**Problem.** On one machine with 12 data nodes, the p99 of replica reads at 250,000 row changes/s is 3.7 ms with log nodes, against 2.1 on 9943ee9. The target is 10% more. Without log nodes, which is the default
below 30 nodes, it is 1.7 ms.

**First guess.** Each node gets 470 kB every 50 ms, and indexes it without serving a read. That would delay about 4% of the reads by up to 2 ms. Commit 71c7f2c7 ingested such frames in parts of 64 KiB.

| `bench/compare_paths.py`, idle machine, one disk, three alternating runs: p99 in ms | Replica reads | Commits |
|---|---|---|
| Without log nodes | 1.65, 2.05, 1.67 | 4.7, 5.0, 4.7 |
| With them | 3.18, 4.11, 3.65 | 6.8, 6.2, 6.5 |
| With them, in parts | 3.06, 16.8, 3.64 | 6.4, 6.4, 6.5 |

That gained nothing, and was reverted.

**What stands in the way.** The commits' p99 rises by the same 1.7 ms, although a commit passes neither a data node nor the tail index. What both share is the one disk, to which all twelve nodes write their frames at the
same moment: 5.6 MB every 50 ms. That is the probable cause, and separate machines would not have it.
