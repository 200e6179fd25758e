# Without a controller, INSERTs fail with 53100 while the status says "Writes accepted"

**Found by** an independent, model-run test that checks clients' histories.

**Symptom.** With every controller killed, an INSERT that needed a new segment waited 30 s and failed with 53100. `hexad status` named no
wait, and the manual said that commits continue without a controller. No data was lost.

**Cause.** The writer only requests segments, in its lease, and the active controller creates them. The status ignored an unmet request.

**Fixed: the status.** Without a controller the command already reads the lease and the memberships from etcd. It now compares them, and its
first line names the wait and the command that ends it. The writer asks ahead of need, so the line appears before commits fail. The runbook
names this cause of 53100. **Cost:** none.

**Not fixed: the wait.** Memberships are written only by the active controller, which has the nodes' states and disk space. Letting the writer
create segments would add a second author of memberships to the protocol.

**Tests.** `test_status_names_growth_that_waits_for_a_controller` and `StatusWaitTest.GrowthWaitsForAController`.
KnownIssue.VolumeGrowthWaitsForController is expected to fail.
