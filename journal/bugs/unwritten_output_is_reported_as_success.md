# A command succeeded although its output was lost

**Found by** an independent, model-run test of the life cycle of processes.

**Symptom.** `hexad user create NAME > FILE` on a full disk exited with 0, and the generated password was gone.

**Cause.** Standard output was flushed at the exit, without a check.

**Fix.** Every command, also `--help` and `--version`, checks it before it reports success. The error says that the command has run.

**Test.** `clients/unwritten_output_is_reported_as_success`, which failed before.

**Cost.** None.
