# An etcd member with a stalled disk counted as healthy, and kept the others from starting

**Found by** blocking `fsync` in one member's etcd, and rebooting four others.

**Symptom.** All machines were up, and there was no writer until the stall ended. `hexad status` counted the stalled member as the
only healthy one.

**Cause.** There were three.

- etcd's status call returns the last leader that its Raft loop has seen, also while that loop is blocked. So the rebooted members
  tried to rejoin, which needs a majority.
- The stalled member was verified, and so took one of the five voting slots of the [start rule](../decisions/etcd_members.md).
- etcd 3.4 answers a member list from its own state. The stalled member answered first, with an old list, and so became the one to
  which the client sent the next change.

**Fix.** A member has a leader only if a linearizable read through its own etcd completes, and its port passes on a status call or a
member list only after such a read. The start rule is safe for any eight of nine replies, so with nine it has six slots. A member waits
at most 5 s for an admitted one to commit, and then rejoins instead.

**Rejected.** Detecting the stall and withholding the member's reply. An etcd that stalls while it has no leader looks like any other
without one, and a test `fsync` by the supervisor misses a stopped or deadlocked etcd. The sixth slot needs no detection.

**Still true.** Two stalled members are two that are down: if three more reboot, etcd waits.

**Test.** `operator/stalled_etcd_member` and `StartRuleTest.MajorityStartsBesideOneVoterThatRepliesButHasStalled`. The model of the
start rule checks the sixth slot.
