# Idle snapshots blocked commits

**Found by** an independent, model-run test of the storage nodes.

**Symptom.** With 15 idle REPEATABLE READ snapshots under steady updates, commits took 10 to 26 s, and clients got 57P03.

**Cause.** The writer pinned one snapshot every 2 s, which released almost no redo if the next was only a little newer. Held redo then reached
80% of the memory, and was released at once, above the backpressure threshold. The nodes read and wrote each changed page once for each snapshot
before they freed any redo, and admitted none meanwhile.

**Fix.**
- A request pins all snapshots in the older half of the held period.
- A record replaces a version of only the newest snapshot below it, so only that snapshot stores the page. A read takes the first image at or above
  its snapshot. An image is the page at every LSN from its own to that of its snapshot, and a newer one is refused as before, so sharing cannot give
  a wrong version. When a snapshot ends before an older one, `MergePinnedPages` copies the images that the older one reads, in short steps
  between jobs, and then frees the files.
- The pace of a job allows for the pinned writes, and they count towards the redo that an overloaded node admits.

| Rejected | Reason |
|---|---|
| Expire snapshots rather than delay commits | A snapshot would no longer last `max_snapshot_age` |
| Keep an ended snapshot's files while an older one lives | Beside one long snapshot, a series of shorter ones would fill the quota |
| A set of files for each range of snapshots | Up to 136 sets, each with a table of 12.5 bytes for each page |

**Test.** `tests/cases/storage/pinned_snapshots_block_commits.py`, `PinnedPagesTest.SnapshotsShareImagesAndMayEndInAnyOrder`, and
`PinningTest.RequestPinsTheSnapshotsInTheOlderHalfOfTheHeldPeriod`. The last replaces the test that required one pin at a time.

**Cost.** Some snapshots are pinned that would have ended first. One that ends before an older one causes a copy of their shared images. The
files and the manifest are unchanged, and older pinned files are read as they are. Not timed.
