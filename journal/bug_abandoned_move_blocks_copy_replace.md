# `hexad copy replace` waited for an abandoned move

**Found by** an independent, model-run test of storage nodes and repair.

**Symptom.** After a drain of the move's only possible target, the command never returned, even once the drain was cancelled.

**Cause.** The controller abandons such a move, and the command only waited for the copy to disappear.

**Fix.** While the segment has only voters, the command repeats its request. That has no effect on a move that continues, restarts one that was abandoned,
and makes the command fail if no node can take the copy.

**Test.** `quorum/abandoned_move_blocks_copy_replace`, which failed before.

**Cost.** None.
