# The simulator's fault budget omitted the nodes that an episode declared lost

**Found by** random seed 47002402 of commit 42243de: the probe `recovery.incomplete_log` ran in a run that counted as within the fault model.

**Symptom.** Commits were on b0, b2, c2 and c3. `HideCommitsBehindOldDisks` damaged the last WAL groups of b2 and c3, and declared b0 and c2 lost.
c3 found its damage by its marker, and counted as lost. `RollBackDisks` then restored b2 to a snapshot from before the commits, which also removed the
evidence of its damage. With three lost copies a read quorum tolerates no old one, so recovery used a0, a3 and b2. The record counts showed that
two records were missing, and it waited. No commit was lost.

**Cause.** The simulator's. Three lost copies and a silently old one are four faults, and the fault model allows three. The episode exceeds the model on purpose,
to test that *visible* damage stops a recovery. It did not charge the declared nodes, so the budget saw two old nodes, and a second fault on one of them was free.

**Fix.** `FaultBudget::ChargeDeclaredLoss`. The budget refuses a fault only if the model's count would then exceed three, so it excludes no run within the model.
The seed is identical up to that rollback, which is now refused.

The simulated operator also accepted damaged WAL tails whenever a controller asked, which would have hidden a wrong refusal. It now evaluates the rule of I6 itself,
from etcd and the nodes, and leaves any other wait to fail the check of progress.

**Tests.** `FaultBudgetTest.DeclaredLossBeyondFaultModelForbidsFurtherDamageUntilRepair`.
