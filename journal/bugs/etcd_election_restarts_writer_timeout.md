# An etcd election restarted the writer's timeout

**Found by** reading the election's rules for the failover target of 2 s, and then a simulated scenario.

**Symptom.** If etcd's leader was cut off with the writer's site, and no replica had read the last renewal of the lease, commits paused for 3.0 to 3.7 s.

**Cause.** The lease's age counts from when a replica first sees it. That was after etcd's election, so the 1.5 s began again.

**Fix.** A lease that is first seen when etcd returns needs only two renewal periods without a change, if the replica is detached and has had no commit for
`writer_timeout`. The pause is then at most 2.5 s. The rest is the timeout of a read of etcd that is never answered, and is a known issue.

**Rejected.** Dating such a lease at the previous read. A replica that wakes from a pause would then replace a healthy writer whose renewal is 0.4 s late.

**Tests.** `OutagePauseTest.RenewalFromBeforeAnEtcdElectionDoesNotRestartTheWriterTimeout`, and `KnownIssue.EtcdElectionDelaysFailover`.
