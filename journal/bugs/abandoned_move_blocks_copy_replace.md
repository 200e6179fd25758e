# `hexad copy replace` waited for an abandoned move

**Found by** an independent, model-run test of storage nodes and repair.

**Symptom.** After a drain of the move's only possible target, the command never returned, even once the drain was cancelled.

**Cause.** The controller abandons such a move, and the command only waited for the copy to disappear.

**Fix.** While the segment has only voters, the command repeats its request. That has no effect on a move that continues, restarts one that was abandoned,
and makes the command fail if no node can take the copy.

An independent, model-run test showed that a controller can accept and abandon each request, if the only spare node has a delivery fault. That gave 192
memberships in 20 s, so the command now repeats its request at most every 10 s.

**Tests.** `quorum/abandoned_move_blocks_copy_replace` failed before the fix, and `core/copy_replace_repeats_abandoned_move` before that limit.

**Cost.** In that state, two memberships every 10 s while the command waits.
