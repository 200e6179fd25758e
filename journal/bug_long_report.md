# A scan at an old snapshot was slow, and ended in 72000

**Found by** an independent, model-run load test, which reported scans 200 times slower than at a new snapshot.

**What remains.** Old versions are now read ahead. On a busy machine, a scan of a million rows at a snapshot of 30 to 110 s took 0.5 to 3.5 s,
which was 4 to 35 times as long as at a new one. It reads 10,000 pages from storage, and the other scan reads none. 72000 came at
118 s, after the documented `max_snapshot_age` of 60 s. The product was not changed.

**Not fixed.** Closing the gap is speed work, and a longer default age would hold more redo on every node.

**Test.** `tests/cases/standalone/long_report.py` is expected to fail. It fails on 72000 at any age, and on a tenfold ratio of the two durations.
`OldSnapshotTakesOneMoreRoundOnce` bounds the scan's rounds of reads in simulated time.
