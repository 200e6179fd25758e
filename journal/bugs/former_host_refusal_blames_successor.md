# `hexad status` attributed a former host's refusal to its successor

**Found by** an independent, model-run test of the fix for [omitted refusals](status_omits_refusal_of_moved_node.md).

**Symptom.** The successor was down, and the former host booted once. Status said that the node refuses to start, although it only needed a start.

**Cause.** Both hosts save their refusals in one record. The fix for omitted refusals introduced this.

**Fix.** Status omits a "has moved" refusal unless it comes from the host in the cluster file.

**Tests.** The script of this name, which failed before, and `status_omits_refusal_of_moved_node`.

**Cost.** Status parses the start of that message.

**The status page** had the same fault, and as it shows one refusal, this one could hide another node's. It now attributes the message to
a former host, and shows the first other refusal too. It does not omit it, because a controller's process file may precede the move.
`test_page_attributes_refusal_to_former_host` failed before.
