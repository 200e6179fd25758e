# `hexad status` reported an outage when a certificate was refused

**Found by** an independent, model-run test of the operator's commands.

**Symptom.** With a revoked admin certificate, `status` showed refused writes and every process down, while commits
succeeded.

**Cause.** Every failed status request counted as a stopped process.

**Fix.** The client records denials and failed certificate verifications. `status` fails with that cause after a denial,
or if nothing else replies, and otherwise warns. Commands that look for the writer name the cause too.

**Test.** The script of this name and `operator/status_reports_outage_for_unverified_peers`, which failed before.

**Cost.** In those cases `status` exits with 1, and `--json` gives the cause in `wait` and `write_refusal`. In a local cluster
a failed verification still counts as a stopped process, because another local cluster can take its address.
