# One commit that filled the log nodes blocked all writes

**Found by** an independent, model-run test of 0.3.0.

**Symptom.** It ended with an unknown outcome, and then even DELETE got 53100 until a switchover.

**Cause.** Only full copies counted as low. The log nodes cannot trim a part of an unfinished transaction, and an exhausted disk suppressed
the stall that makes a writer yield.

**Fix.** Low log voters refuse growth. Nodes report their space in bytes, and `CheckCommitSize` refuses any commit that exceeds the log's.
If the disks still fill during a commit, the writer yields, and the cut frees them.

**Test.** `log/commit_on_low_log_nodes_blocks_all_writes`, and `LogSpaceTest`.

**Cost.** A virtual call and an atomic load for each commit. The check counts the redo before its compression.
