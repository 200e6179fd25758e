# A returning node with several segments stayed exhausted

**Found by** an independent, model-run test of the fixes for small disks.

**Symptom.** A node that caught up under load, while a snapshot was open, kept 370 MiB of WAL on a disk of 400 MiB after both had ended.

**Cause.** It fetched held redo down to half a reserve. Live chunks of every segment were in the oldest WAL file, so no step could free it.

**Fix.** While commits run, held redo counts toward the limit at which fetching stops. Nothing is dropped, and a node for which commits or a
recovery wait fetches as before.

**Test.** The script of this name, which failed before.

**Cost.** Such a node catches up only after the snapshot has ended.

With this change, `LowSpaceTest.FetchedRedoThatFillsTheDiskIsMaterializedAfterTheSnapshot` failed on 24 of 24 seeds: a quarter of a reserve was too little for
the first steps. A node with a backlog of over one reserve therefore stops fetching at 7/8 reserve instead of 1/2, and all 24 pass.

**What remains.** An independent, model-run test of the fix got the same state with commits 0.7 s apart, in 4 of 5 runs:
the node takes each gap for blocked commits. It then fetched until it was exhausted, which has [since been fixed](snapshot_causes_false_delivery_fault.md).

**A further attempt** lifted the limit only while the source has chunks above VDL, or the epoch is not open. The case still failed in 1 of 5 runs, and
in 2 of 3 without the change. In a unit test, the learner of an urgent repair also stopped fetching for as long as the snapshot was open: refused writes
get no LSN, so no peer has a chunk above VDL. The change was undone.
