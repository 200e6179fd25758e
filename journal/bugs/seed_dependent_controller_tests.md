# Two simulated tests passed only for some seeds

**Found by** a change of the simulator's message order, and then by running 16 seeds of each. In both cases the test was wrong.

| Test | Cause | Fix |
|---|---|---|
| `KeepsCopiesOfNodeThatReturnsDuringRepair` | It waits for exactly four segments with learners. Depending on a random tie in the placement, rebalancing adds a fifth | Rebalancing is off in this test |
| `CopyReplacementWithoutSpaceIsRefused` | It shrank the disks and sent its request 1 s later, but an idle node samples its disk every 2.1 s. The nodes still reported 1 TB for learners | It waits until the nodes report too little space |

Both keep all their assertions, and now run 16 seeds. `LearnerIsDroppedIfSpaceShrinksDuringItsTransfer` covers space that shrinks
after a learner's placement.

**Cost.** About 7 s of test time.
