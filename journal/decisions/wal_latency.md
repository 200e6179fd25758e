# WAL latency and a node's background work

**Choice:** all background work of a storage node is divided into small steps and paced, and the thread that writes the
WAL asks for the kernel's shortest time slice.

This entry was written afterwards, from the commit messages and from notes taken during the work. Its figures were not
measured again, and their commands and repetition counts were not recorded unless stated. They are from a 32-core
virtual machine on which twelve nodes share one disk.

## Problem

A commit waits for four WAL writes. At 600,000 row changes/s, a WAL write took 0.9 ms at the median and 2.7 ms at p99,
but single seconds were far worse. The disk is one serial queue, and the twelve nodes receive the same load, so they
reach each background step together. In the bad seconds, all twelve were zero-filling or freeing files of 30 to 60 MB,
and each of those stalled the device for 5 ms.

## Changes

| Commit | Cause | Change | Gain by itself |
|---|---|---|---|
| f419968 | Each node zero-filled its next WAL file at full speed, which doubled the bytes written while the WAL grew | The file is allocated, and zero-filled at 2 MiB/s only until it is needed | The doubled bytes were gone. The latency gain was not recorded |
| f419968 | Freeing a whole page file made the file system discard all of it at once | `FileRemover` unlinks the file, and truncates it by 1 MiB at a time once its last reader has released it | The discard stalls were gone. The latency gain was not recorded |
| abc46d8 | On a busy machine each WAL write waited twice for a core: when the frame arrived, and when the disk completed it | The main loop requests a time slice of 100 µs | WAL p50 from 0.91 to 0.77 ms, and p99 from 2.7 to 2.2 ms. One run, toggled every 0.5 s |
| 31e2bca | A returning node fetched megabytes of scattered chunks and pages at once, and WAL writes queued behind those reads for up to 300 ms | While VDL advances, `CatchUpThrottle` admits 256 KiB in the time of two WAL writes. Chunks that arrived beyond a hole are indexed in one pass over the WAL for all copies, instead of one pass for each | Commit p99 at a site's return from 1.8 s to 46 ms, for the two together |
| cf6f37f | The redo pool released single blocks, but a huge page is freed only with its last block, so under a light load a node's memory grew for as long as it ran | The pool releases whole huge pages. An idle node also wakes less often | Not recorded. After this change and the next, an idle node took 35 MB and 0.3% of a core |
| 1a50ffd | All twelve nodes reached their materialization thresholds together, and each sorted its records at full speed, which took twelve cores from the writer. At 750,000/s those seconds had a commit p99 of 15 to 20 ms | Each node lowers its thresholds by up to 20%, according to its incarnation. Sorting is paced, and drops the records that a later initialization of the page supersedes | Sorting is twice as fast. The latency gain was not recorded |

`scripts/bench return` measures a site's return.

## Costs

- A WAL block that is allocated but not zero-filled makes the commit that first writes it update the extent map. That
  was the reason for filling whole files. It now happens only while a WAL grows faster than 2 MiB/s, as recycled files
  are already written. Its cost was not recorded.
- Removed files hold their space for longer. The truncation steps get faster as that space accumulates, and are unpaced
  from 256 MiB on.
- The throttle can lengthen a catch-up under load; by how much was not recorded. The throttle is off while VDL stands still,
  because commits may then be waiting for that very node.
- A throttled request fetches at most 16 chunks, and a learner used to replay a segment's whole log if a peer still had it. In
  one promise check on an overloaded machine, learners of 5 MB segments took 15 to 30 s instead of 0.5 s, with no page
  transfer. With commits at 12 ms, copies of 20 MB took 22 to 36 s each, longer as the log grew. A learner now fetches the
  stored pages first, and replays only the log after them, at most `max_redo_age` of it.
- Kernels before Linux 6.12 ignore the time slice.

## What did not help

The WAL write is a small part of a commit. At 600,000/s the log's p50 was 4.8 ms, with only 440 batches a second, so
the batch interval looked like the next gain. Shortening it raised p99, and the short time slice did nothing for the
writer's threads: [session loops](session_loops.md) has both experiments.
