# The manual contradicted itself

**Found by.** A model-run comparison of the brief's and the manual's statements with each other. No test shows a wording.

Where the product cannot keep the stronger statement, the README's known issues list the miss.

| Stronger statement | Contradicted by | Outcome |
|---|---|---|
| Repair takes seconds for each segment, and commits resume within 30 s of losing a site and a node | 10 GiB took 43.8 s | Missed. The transfer used 86% of the link |
| In a site outage, commits do not wait for a stalled node | Blocked for 23 s of the first minute | Missed until the log-only voters have joined, which a stalled copy itself delays |
| Reads need three copies | Recovery needs five after reboots, and seven of eight in an outage | Missed. Three unverified copies may all lack a commit, and log-only voters enlarge the set that a read quorum must meet |
| Normal reads need no quorum round | The writer confirms its leadership before it answers | Kept for pages, which come from one copy. Missed for queries on the writer: without the round a deposed writer returns stale rows |
| Only log records cross the network, or pages only for misses and repair | Read-ahead, warming and `verify` read pages too | Kept on the write path. The other reads are now listed |
| Writes are refused after 1.5 s without four full copies | 30 s while a log-only voter answers | Missed, as the shorter time would refuse writes for each stall in an outage. Every commit is still on four copies |
| A site outage needs no command | After reboots it needs `declare-lost` | Missed. Nothing tells a rebooted disk from a restored one |
| Writes resume by themselves if a survivor of a site and a node reboots | etcd then stays down | Missed if one of etcd's last five members reboots, for the same reason |
| Every wait names the command that ends it | "No command ends that wait" | Kept. Status names the disks to put back and the start command, and the protocol page now says so |
| TLS is required | `require_tls` may be false | Kept by default. Removing the key would break cluster files that follow the manual |
| `declare-lost` loses data only after a restore from a snapshot | Also after an ignored fsync, or with a damaged last WAL group | Missed. Every warning now names the wider risk |
| An upgrade restarts one process at a time | From 0.1.0 everything stops | Kept within a format version, and missed across one |
| `hexad init cluster.toml` | `hexad init` with `HEXAD_DIR` | Both work. The example file now uses the manual's form |

**Cost.** None in the product.

## Tests of the misses

The README names each test. Those in Python are in `tests/integration/test_missed_requirements.py`. A simulated one
(`tests/simulation/known_issue.h`) first runs without the cause of its miss, and the statement must then hold. With the cause,
it must fail for every seed, and no other assertion may fail. CI runs four seeds; all 17 such tests also behaved so with 50.

| Test | What it does not show |
|---|---|
| `WritesWaitForTransferOfWholeSegment` | A real 10 GiB segment. The segment and the 287 MB/s link are both divided by 2,048, and commits resume after 38 s, or 10 s with a quarter of the pages. Only a design that does not wait for one node to receive a whole segment can pass |
| `StallBlocksCommitsBeforeLogOnlyVotersJoin` | The 23 s at 600 nodes. It stalls one node of 12, 3 s into the outage |
| `DeclareLostLosesCommitWithDamagedWalGroups` | The other two causes, a restored snapshot and an ignored fsync. Two lost and two damaged disks are beyond the fault model |
| The three tests of page transfers | Network bytes. They count the engine's page reads that no query needs. Those of `verify` go through the cache: with every leaf cached it read one page |
| `CommitLargerThanRedoMemoryDelaysOthers` | The 6 s and the 57P03. The simulator charges no CPU time here, so the test needs disks that take 2 ms for each write. Later commits then take 0.67 s, or 5 ms with enough redo memory |
| `LowNodeCannotCleanLargePageFiles` | Files that 0.2.0 wrote. The current code writes them, as large as the reserve, with sizes divided by 32 |
| `test_rolling_upgrade_across_format_versions_can_begin` | That 0.1.0 refuses the raised version, as CI has only its data. It shows that a new storage node refuses the old version, and that a new controller raises it |

## Measured again

Commit 22e9d60, with six storage nodes. The cluster and its load ran on four cores of a machine that had other heavy load.

**The end of a two-minute snapshot** on a replica, with `max_snapshot_age = "2h"` and `hexad bench --accounts 200000 --connections 8
--pipeline-depth 256 --send-interval 2000 --live-entries 500000`. Each row is one run of 165 s. None had a refusal, and all were verified.

| Row changes/s | `redo_memory` | Peak backlog | Longest pause | Around the snapshot's end |
|---|---|---|---|---|
| 100,000 | 1 GiB | 698 MiB | 0.08 s | No change in the rate |
| 200,000 | 1.5 GiB | 1,415 MiB | 0.18 s | 79,000 to 169,000/s for 9 s. Queued transactions waited for up to 3.1 s |
| 200,000 | 1 GiB | 996 MiB | 0.92 s | Redo pressure ended it after about 87 s (72000), with 108,000 to 143,000/s for 4 s |

The last run also fell to between 4,000 and 34,000/s for 5 s, a minute after the snapshot had expired, and transactions waited for
up to 5.2 s. The cause of that was not found; it may be the machine's other load.
The stop of 9 s did not reproduce. A likely reason is that a snapshot now [ends once its redo fills the memory](old_snapshot_stalls_writer_reads.md).
The remaining slowdown is a matter of speed, so it has no test.

**A commit larger than `redo_memory`.** An `UPDATE` replaced 120,000 values of 1,000 bytes, or 1,200,000 of 90 bytes, three times each.
The longest gap between another session's commits was 0.5 to 1.2 s with 16 MiB, and 1.0 to 2.0 s with 1 GiB. None got an error.
The workload of the report of 6 s is not recorded, so this does not show that it is fixed.
