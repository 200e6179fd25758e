# `init` skips its checks against etcd if no controller's file is valid

**Found by** an independent, model-run test of the operator's commands. **Not fixed, and no fix was tried.**

**Symptom.** With the same misspelt key in every controller's generated `process.toml`, `init` accepted five etcd members while etcd had six voters.

**Cause.** `LoadGeneratedConfig` then returns nothing, which the check takes for a cluster that has never been initialized.

**Test.** The script of this name is expected to fail.
