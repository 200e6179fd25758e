# `hexad status` omitted why a node's former host refuses to start

**Found by** an independent, model-run test of the fix for [former hosts](former_host_of_server_becomes_writer.md).

**Symptom.** Status showed `refusing`, with no reason.

**Cause.** The host was checked before the step that reports refusals in etcd.

**Fix.** The refusal is reported, unless the node's record has one already: a former host that restarts in a loop must not hide why
its successor refuses to start. A running successor clears it. The message names the host whose unit to disable.

**Test.** The script of this name, which failed before.

**Cost.** Status has to [omit the refusal of an unlisted host](former_host_refusal_blames_successor.md).
