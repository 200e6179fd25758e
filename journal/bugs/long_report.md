# A scan at an old snapshot was slow, and ended in 72000

**Found by** an independent, model-run load test, which reported scans 200 times slower than at a new snapshot.

**What remains.** Old versions are now read ahead. On a busy machine, a scan of a million rows at a snapshot of 30 to 110 s took 0.5 to 3.5 s,
which was 4 to 35 times as long as at a new one. It reads 10,000 pages from storage, and the other scan reads none. 72000 came at
118 s, after the documented `max_snapshot_age` of 60 s.

**Tried, and not kept.** Before-images were allowed to use the cache's untouched frames. In one run, the writer then read no page from
storage and finished its 170 s, but rolling back the long chains still made a scan up to 22 times slower (24 without the change). The replica
still read some 400 pages for each scan, and got 72000 at 118 s (111 s without). A full cache would gain nothing. A longer default age would
hold more redo on every node, which worsens `disks/old_snapshot_fills_disks_and_refuses_writes`.

**72000 is fixed** by [pinned snapshots](../decisions/pinned_snapshots.md), and the speed by [caching old versions](../decisions/old_version_cache.md).

**Tests.** `tests/cases/standalone/long_report.py` and `LongSnapshotTest` require the snapshot's rows after the redo has exceeded the nodes' memory.
The script used to compare two durations for 400 s. `RepeatedScanAtOldSnapshotReadsNothing` now counts the reads that caused that ratio, and
`OldSnapshotTakesOneMoreRoundOnce` bounds the scan's rounds of reads in simulated time.
