# An urgent repair replayed 423 MiB of redo for 16 MiB of pages

**Found by** `quorum/snapshot_blocks_urgent_repair` on an overloaded machine: commits stopped for 29 s, where it allows 20 s.

**Cause.** A snapshot held 416 MiB of redo for a table of 16 MiB. The sources' pages were older than that redo, so the new copy fetched all of it:
2 MiB at a time, through its WAL, its index and its materializer. The writer released the snapshot only as fast as the new copy ran out of space, and nothing
made the sources offer newer pages. That took 4 s of the 5 s on a free machine, and grew with the machine's load.

**Fix.** A source [offers pages](../decisions/fast_repair.md) as of the minimum read point, built from its memory, once they cost less than the redo.
If a snapshot holds that point, an urgent new copy asks the writer to [pin](../decisions/pinned_snapshots.md) it at once.

**Tests.** `CatchUpOfferTest`.

**Result.** In that case the new copy fetched 12 to 24 MiB of redo and 32 MiB of pages (two runs). A first version still fetched 90 MiB, because an offer of pages did not
report the held redo behind it. On an overloaded machine commits stopped for 1.5, 8.6 and 9.1 s. In the last run, etcd's requests timed out throughout.
