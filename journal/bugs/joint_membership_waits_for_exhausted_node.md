# A joint membership waited for an exhausted node

**Found by** simulator seed 20002689.

**Symptom.** Site c was down, a copy was moving from b1 to b0, and b2 became exhausted. Writes got 53100 until b2 had space, although b0 had
a complete copy. The same joint membership was published again after each `joint_timeout`.

**Cause.** Step 4 needed b2, which was behind and had no space to fetch chunks, but the controller counted every live copy as able to catch up.
Nothing else is planned during a joint membership, so a change in any site delayed b2's move. And the learner always replaced the retiring voter,
so the site's only spare node never became b2's replacement.

**Fix.**

- `CanReachNextQuorum` omits a copy that is below step 3's target on a node that fetches no chunks. Such a joint membership is reverted at once,
  and not published again. An exhausted node with between 3/8 and 1/2 of its reserve still fetches, and still counts.
- A learner replaces a voter whose lack of space refuses commits before a retiring one. That includes low voters: on real processes, the
  exhausted node freed its WAL and caught up, the drain took the only spare node, and writes stayed refused.

**Why no commit is at risk.** The conditions of steps 3 to 5 are unchanged, and hold whichever voter leaves. Reverting is always safe (I10).

**Tests.** `quorum/drain_blocks_urgent_move` and, in `PlanningTest`, `LearnerReplacesExhaustedVoterBeforeRetiringVoter`,
`LearnerReplacesLowVoterBeforeRetiringVoterOnlyIfGrowthIsBlocked` and
`ChangeInOtherSiteDoesNotDelayMoveOfExhaustedVoter` failed before. `JointMembershipWaitsForExhaustedVoterThatFetchesChunks` guards against needless reverts.
The script shows the second cause only; the endless joint membership was seen only in the simulator and in `PlanningTest`.

**Cost.** The drain or move whose learner was taken needs another node with space. The controller repeats two of the node's space thresholds,
so that it also judges nodes of older releases.
