# READ COMMITTED failed with 40001 for a deleted row whose key was reused

**Found by** an independent, model-run test of the engine.

**Symptom.** While an UPDATE waited, its next row was deleted, the key was inserted again, and the new row's key was changed. PostgreSQL skips the row; Hexad returned 40001.

**Cause.** `StampResetLog` merged all erasures of a key since the snapshot, and a key change took precedence.

**Fix.** It reports only up to the first erasure, as the later ones concern other rows. An overflow that may have dropped a key change still gives 40001.

**Test.** `TransactionTest.OnlyTheFirstErasureOfAKeyConcernsTheSnapshotsRow`, in both orders. It failed before.

**Cost.** None.
