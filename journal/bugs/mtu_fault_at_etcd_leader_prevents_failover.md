# An etcd leader behind an MTU fault blocked the failover

**Found by.** An independent, model-run test of the core, on the unchanged programs. [overload.md](../decisions/overload.md) had named the risk.

**Symptom.** The links of the site with the writer and etcd's leader dropped packets over 1,400 bytes. No server took over
within 45 s, although two sites had no fault.

**Cause.** etcd sends log entries on one stream and heartbeats on another (`peer.pick` in its rafthttp package). The first
large entry stalled the former. All nine members still reported a leader, at one commit index, and a claim of the volume needs a commit.

**Fix.** A supervisor whose etcd commits nothing compares small and large requests to the other supervisors. If a majority
of all members answer only the small ones in three consecutive surveys, it kills its etcd, and keeps it stopped while that
lasts ([the rule](../../docs/protocol.md#etcds-members)). The other sites elect a leader, and commits resumed after 5 to 13 s.

| Examined, not built | Why not |
|---|---|
| etcd's leadership transfer | Raft sends `MsgTimeoutNow` only to a member that has the leader's whole log, which no other site can get |
| Restarting only the leader | Its site has the longest logs and votes are small, so that site can win again |
| Acting on the commit index alone | An idle etcd or a slow disk looks the same |

**Why no commit is at risk.** The fault model lets any process crash at any time. No membership, term or file changes. The
restart skips the start rule, so the supervisor keeps the directory's lock, and first checks the log as it would against a
marker. If the files were replaced or shortened it exits, and its next start follows the start rule.

**Why a healthy cluster is left alone.** A member that commits sends no large request. A dead, paused or partitioned peer
misses the small request too, which has half the timeout. A member of a healthy site sees only a minority behind the fault.
If every link has the fault, all members report `suspects_mtu_fault`, and none counts for another.

**Tests.** `core/mtu_fault_at_etcd_leader_prevents_failover` failed 2 of 2 runs before the fix, and passed 4 of 4 after it.
It also requires health after the fault's end. `MtuFaultDetectorTest` covers the rule.

**Cost.** One small request between each pair of members every 2 s, in each direction, and 20 KB more while etcd commits nothing.
A stopped member serves no reads. Two new protobuf fields, which a supervisor of 0.2.0 ignores.

**What remains.** The rule does not act if only etcd's peer port has the fault, as the requests use the client port, or if
fewer than a majority of the members run beyond the faulty links. With the leader elsewhere, the writer itself can
[block the failover](mtu_fault_hides_switchover_from_writer.md).
