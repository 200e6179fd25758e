# Three simulator seeds that fail

**Found by** 50,000 new simulator seeds. All three also fail on 22e9d60. No failure is a lost commit.

**20002689.** Fixed: [a joint membership waited for an exhausted node](joint_membership_waits_for_exhausted_node.md).

**20012747.** Fixed: [a restored disk counted as damaged after it was verified](verified_restored_disk_is_refused_later.md).

**21017081.** Just after the faults have ended, nodes read redo from their WAL and discard the writer's chunks, as overloaded ones do.
No commit completes for 2 s, and writes get 57P03. It has since been [traced and fixed](overloaded_nodes_stall_commits.md).
