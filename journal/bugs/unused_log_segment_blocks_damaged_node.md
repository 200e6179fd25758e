# An unused log segment kept a damaged node from starting

**Found by** The simulator, with seed 71000160.

**Symptom.** A log node with a damaged directory refused to start, because the log segment had no read quorum.

**Cause.** The start required a read quorum of every segment of the node, although an unused log segment holds no commit.

**Fix.** `CheckReplaceable` skips the log segment while the last opened epoch does not use it. The directory's files are retired, not
deleted.

**Test.** `LogRecoveryTest.DamagedLogNodesStartWhileTheLogIsUnused`.

**Cost.** None.
