# Verifying a volume under load

## Problem

`hexad verify` compared the copies at one snapshot, and checked the trees at another. A snapshot expires after
`max_snapshot_age`, or sooner when redo fills the storage nodes' memory. At 20,000 row changes/s with a 16 MiB
`redo_memory`, five runs of five failed with "snapshot too old" after about 13 s. With the defaults, no busy volume that
takes more than 60 s to read could be verified.

## Options

Only the last was built. The others were rejected by reasoning, and were not measured.

| Option | Consequence |
|---|---|
| Exempt the snapshot from expiry | Storage nodes hold all redo since the snapshot, so a long check stops commits |
| Pause writes | The same, from the start |
| A new snapshot for every range | Holds the least redo, but never gives the one-LSN result, even where that is possible |
| Keep one snapshot until it expires, then resume at a new one | The full check when possible, and otherwise nearly all of it |

Comparing copies loses nothing, because pages are independent. The tree check resumes by tree id and key, since page ids
mean nothing across snapshots. Order, separators, levels and "reachable, but marked free" concern one path from the root,
so they carry over. Leaks are still found: allocation writes a page, so one that is allocated at the end and unwritten
since the first snapshot has covered the same keys throughout, and must have been reached. What is lost is a page with
two references that are visited at different snapshots, which looks like a page that was freed and reused, and a leaked
page that was written during the run.

## Result

With 7,000,000 accounts (about 72,000 pages), `max_snapshot_age` 1s, `redo_memory` and `cache_size` 8MiB, and a load of
20,000 row changes/s, four runs of four passed, in 10.8 to 15.2 s. All four renewed the snapshot of the tree check, and
three that of the comparison. The shared machine was overloaded, and the load fell below 2,000 row changes/s
in some seconds; how much of that was due to verification was not measured.
