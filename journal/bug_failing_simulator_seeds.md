# Three simulator seeds that fail

**Found by** 50,000 new simulator seeds. All three also fail on 22e9d60. No failure is a lost commit. No fix was tried.

**20002689.** Site c is down, and b2 is exhausted. Segment 0 is in a joint membership that replaces b1 with b0, and both of its sets
need b2, which discards chunks. So the change does not finish, and b2's voter is not moved. Why b1 was being replaced was not traced.
KnownIssue.JointMembershipWaitsForExhaustedNode replays it.

**20012747.** c1's disk is rolled back during a fault of the controllers. The node starts, and its copies are verified. At its next start a recorded
WAL position from before the rollback is above its WAL's end, so the directory counts as damaged. A controller probably recorded that
position late. Other nodes had just run on empty directories, so c1 refused to start. KnownIssue.VerifiedRestoredDiskIsRefusedLater replays it.

**21017081.** Just after the faults have ended, nodes read redo from their WAL and discard the writer's chunks, as overloaded ones do.
No commit completes for 2 s, and writes get 57P03. It has since been [traced and fixed](bug_overloaded_nodes_stall_commits.md).
