# A blocked writer behind an MTU fault never sees the switchover request

**Found by.** A model-run control of `core/mtu_fault_at_etcd_leader_prevents_failover`, both before and after that fix.

**Symptom.** The links of the writer's site dropped packets over 1,400 bytes, etcd's leader was elsewhere, and a node was
drained. The writer refused writes, both replicas requested a switchover every 2 s, and nothing committed for 45 s.

**Cause.** From the logs and the code: lease renewals are small, so the writer keeps its lease. Its reads of etcd include the
changed memberships, so they time out, and only such a read shows the request. A writer with a valid lease does not step down.

**Fix.** After a successful renewal, a writer whose view is older than `lease_wait` reads the switchover key alone, which is
small, and acts on it as on a view's. It therefore hands over only to a successor that has shown its quorums. Stepping down
without a request was rejected: in a site outage with no better server, it would cost a recovery that may have to wait.

**Why no commit is at risk.** The handover is the ordinary one, and its release of the lease still compares the volume record's
revision. The read adopts no membership (I10). In an etcd outage no renewal succeeds, so nothing changes.

**Test.** `core/mtu_fault_hides_switchover_from_writer`.

**Cost.** One small read of etcd for each renewal, only while the view is stale.
