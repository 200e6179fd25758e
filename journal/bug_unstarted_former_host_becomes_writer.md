# A former host that etcd has no record of can still become the writer

**Found by** an independent, model-run test of the fix for [former hosts](bug_former_host_of_server_becomes_writer.md).

**Symptom.** A host that never started, or whose certificate was renewed after its last run, became a writer that `hexad dsn` did not find.

**Cause.** Only a recorded pair of host and issue time counts as replaced.

**Fix.** None. Stopping every older certificate would stop the legitimate process after a clock was set back.

**Test.** The script of this name and `former_host_with_renewed_certificate_becomes_writer`, which are expected to fail.
