# A blocked writer behind an MTU fault never sees the switchover request

**Found by.** A model-run control of `core/mtu_fault_at_etcd_leader_prevents_failover`, both before and after that fix.

**Symptom.** The links of the writer's site dropped packets over 1,400 bytes, etcd's leader was elsewhere, and a node was
drained. The writer refused writes, both replicas requested a switchover every 2 s, and nothing committed for 45 s.

**Cause.** From the logs and the code: lease renewals are small, so the writer keeps its lease. Its reads of etcd include the
changed memberships, so they time out, and only such a read shows the request. A writer with a valid lease does not step down.

**Fix.** None yet, and none was tried. A writer that is blocked, renews its lease and has long read no view could step down in
`WriterTerm::SuperviseWrites`, or the renewal could read the request. Until then, kill the writer's process.

**Test.** `core/mtu_fault_hides_switchover_from_writer`. It passes if the switchover precedes the membership change.

**Cost.** None.
