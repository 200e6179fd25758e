# An etcd election restarted the writer's timeout

**Found by** reading the election's rules for the failover target of 2 s, and then a simulated scenario.

**Symptom.** If etcd's leader was cut off with the writer's site, and no replica had read the last renewal of the lease, commits paused for 3.0 to 3.7 s.

**Cause.** The lease's age counts from when a replica first sees it. That was after etcd's election, so the 1.5 s began again.

**Fix.** A lease that is first seen when etcd returns needs only two renewal periods without a change, if the replica is detached and has had no commit for
`writer_timeout`. The pause was then at most 2.5 s.

**Second fix.** The rest was the timeout of a read that is never answered. It doubled at once, so reads began 0.6 and 1.7 s after the cut, and an election of 1 s was noticed at 1.7 s.
Three reads of changes now keep the timeout of 0.5 s, with no sleep between them, and the pause is under 2 s. An election that outlasts 1 s, as with a split vote, still adds to it in steps of 0.5 s.
A read of changes that needs over 0.5 s succeeds 0.9 s later than before.

**Rejected.** Dating such a lease at the previous read. A replica that wakes from a pause would then replace a healthy writer whose renewal is 0.4 s late.

**Tests.** `OutagePauseTest.EtcdElectionDoesNotDelayFailover`, whose limit of 2 s replaces one of 2.8 s and a known issue.
