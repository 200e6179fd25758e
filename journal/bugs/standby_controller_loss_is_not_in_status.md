# `hexad status` omitted a loss that only a standby controller knew of

**Found by** an independent, model-run test of the late fixes of 0.4.0.

**Symptom.** After all disks were restored from snapshots, the controller that knew of later commits returned as a standby. `status --wait`
failed, but `hexad status` had no "Data loss" line.

**Cause.** [The report](returning_process_hides_lost_commits.md) came from the active controller's reply alone.

**Fix.** The command takes it from any controller's reply.

**Test.** `quorum/standby_controller_loss_is_not_in_status`.

**Cost.** The command waits up to 100 ms for the standbys, also without a backup. The status page still shows only its own controller's report.
