# An urgent move ignored a large disk that had space

**Found by** an independent, model-run test of the space rules for learners.

**Symptom.** Two voters were low and INSERT got 53100, although a spare node had three reserves free for a 10 MiB copy.

**Cause.** Every move needed a target with 5% of its file system, and two reserves, free.

**Fix.** An urgent move falls back on any proven disk that keeps its margin. It is still an ordinary membership change, so no commit is at
risk.

**Test.** `PlanningTest.UrgentMoveUsesLargeDiskWithSmallAvailableShare`, which failed before. The original script needs 4 GiB of tmpfs, so
CI lacks it.

**Cost.** None.
