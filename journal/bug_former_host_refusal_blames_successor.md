# `hexad status` attributed a former host's refusal to its successor

**Found by** an independent, model-run test of the fix for [omitted refusals](bug_status_omits_refusal_of_moved_node.md).

**Symptom.** The successor was down, and the former host booted once. Status said that the node refuses to start, although it only needed a start.

**Cause.** Both hosts save their refusals in one record. The fix for omitted refusals introduced this.

**Fix.** Status omits a "has moved" refusal unless it comes from the host in the cluster file.

**Tests.** The script of this name, which failed before, and `status_omits_refusal_of_moved_node`.

**Cost.** Status parses the start of that message. The controller's status page still quotes the message, which names both hosts.
