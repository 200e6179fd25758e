# `hexad init` replaced restored secrets that lacked `ca.crt`

**Found by** an independent, model-run test of the operator's commands.

**Symptom.** On a new administration machine, `init` overwrote `ca.key` and both passwords.

**Cause.** A missing `ca.crt` counted as an interrupted first run.

**Fix.** A first run writes `ca.crt.pending` before the secrets, and renames it last. Secrets without either file are
refused.

**Test.** The script of this name, which failed before, and `ReplacesSecretsOnlyAfterInterruptedFirstRun`.

**Cost.** A first run that an older release left incomplete needs a new directory.
