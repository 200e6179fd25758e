# Two simulator seeds that fail

**Found by** 30,000 new simulator seeds. Both also fail on 22e9d60. Neither failure is a lost commit. No fix was tried.

**20002689.** Site c is down, and b2 is exhausted. Segment 0 is in a joint membership that replaces b1 with b0, and both of its sets
need b2, which discards chunks. So the change does not finish, and b2's voter is not moved. Why b1 was being replaced was not traced.
KnownIssue.JointMembershipWaitsForExhaustedNode replays it.

**20012747.** c1's disk is rolled back during a fault of the controllers. The node starts, and its copies are verified. At its next start a recorded
WAL position from before the rollback is above its WAL's end, so the directory counts as damaged. A controller probably recorded that
position late. Other nodes had just run on empty directories, so c1 refused to start. KnownIssue.VerifiedRestoredDiskIsRefusedLater replays it.
