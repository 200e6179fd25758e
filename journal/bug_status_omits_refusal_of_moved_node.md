# `hexad status` omits why a node's former host refuses to start

**Found by** an independent, model-run test of the fix for [former hosts](bug_former_host_of_server_becomes_writer.md).

**Symptom.** Status showed `refusing`, with no reason.

**Cause.** The host is checked before the step that reports refusals in etcd.

**Fix.** None was tried.

**Test.** The script of this name, which is expected to fail.
