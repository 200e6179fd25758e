# The writer kept a node's stream at its former address

**Found by.** An independent, model-run test of the core, on the unchanged programs of 0.2.0.

**Symptom.** Two nodes in each site restarted on each other's ports. Writes were refused with every node running.

**Cause.** While the second node was down, its stream reconnected to its old address, where the first one now answered.
The stream stayed open, so it never read the new address.

**Fix.** The first `AppendReply` names its node. On a mismatch the writer ends the stream before it handles the reply,
counts the node as refusing, and reconnects with the current address.

**Why no commit is at risk.** No acknowledgement of such a stream is handled. They were already ignored, as each counts
only from the stream of its copy's node (I6).

**Tests.** `SwappedAddressTest`, with and without relays. Both failed before the fix.

**Cost.** One more field in the first reply of a stream. A node of 0.2.0 sends no name.
