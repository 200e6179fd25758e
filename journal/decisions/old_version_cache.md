# Old page versions in the cache

## Problem

The cache held only the newest version of a page, and before-images for a few seconds. So each scan of a cached table at an old snapshot read every changed page
from storage, and [took 4 to 35 times as long](../bugs/long_report.md) as at a new snapshot. The target is twice.

## Options

| Option | Verdict |
|---|---|
| More before-images | Tried earlier: rolling back long chains still took up to 22 times as long |
| A separate cache of old versions | It needs its own memory, lookup and eviction, and the memory is idle without a report |
| Cache only what a scan has read from storage | Built, but a report's first scan of each table stays slow, and many reports scan once |
| Copy a page before its first change after the snapshot | A commit would copy 8 KiB and find a frame under its latches, and a snapshot is known to be long only after its first changes |
| **A background fiber rolls changed pages back, into ordinary frames** | Chosen. The commit path did not change |

## Choices

- **A version is a frame under another id,** whose highest byte names one of 16 slots. The table, the latches and the eviction are those of every page.
  The frame has the snapshot's LSN, so a reused slot cannot give another snapshot's version.
- **A pass needs before-images only since the previous pass.** It rolls a page back to that pass's position, and keeps the result if its LSN is at or below the snapshot.
  A pass that is too late loses nothing but speed.
- **Versions leave as scanned pages do,** and the passes of one snapshot displace at most a 16th of a full cache. A table far beyond that is not cached for new snapshots either.
- **A read at a new snapshot pays one comparison,** with the newest long snapshot.

## Measurements

An idle 32-core machine with six nodes, a cache of 256 MiB and 1,000,000 accounts under 100,000 uniform row changes/s. One sum over the table on the writer, in ms;
three alternating runs. The sums at the old snapshot equalled that of its start.

| Scan | 6249e1ec | With old versions |
|---|---|---|
| The first at a snapshot of 5 s | 174 to 203 | 89 to 128 |
| The second | 165 to 206 | 77 to 114 |
| At a new snapshot, just afterwards | 84 to 122 | 71 to 82 |

The first scan has 0.61 to 0.80 of a new snapshot's speed, so the target of a half is met there. A table that takes over half of the cache was not measured.

**Commits.** One verified run of the large ledger at 10,000 row changes/s, on a busy machine, with a snapshot from second 15 to 84. Each second's p99 was 22 to 47 ms before it, 13 to 45 in its first eight seconds,
7 to 93 during the rest, and 7 to 16 in the eight after its end. Nothing was refused. An effect below that noise would not show.

**An hour, with default settings.** 6249e1ec on six nodes of a busy machine, at 1,000 row changes/s. A report began on each of two replicas. The writer was killed after ten minutes, which promoted
one of them, and the other was paused for 10 s after twenty. All 28 later scans returned the first one's result, the last at 3,682 s, and the load was verified. Without this cache they took up to five times as long as at a new snapshot.
