# `verify --resume` printed OK although its checkpoint listed damage

**Found by** an independent, model-run test of the fix for [lost damage reports](resumed_verification_loses_damage_report.md).

**Symptom.** The checkpoint named a node, which then repaired its page. After a switchover to a server of release 0.2.0, the resumption passed.

**Cause.** The command relied on the writer to repeat the checkpoint's reports. Release 0.2.0 ignores them, and so does a writer that still
has the run.

**Fix.** The command keeps the reports in each new checkpoint, and fails with them if the writer reports success.

**Tests.** `operator/resumed_verification_ignores_checkpoint_damage`, and a script with a binary of 0.2.0, which CI lacks. Both failed before.

**Cost.** None.
