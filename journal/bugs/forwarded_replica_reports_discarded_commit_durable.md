# A replica without etcd reported a discarded commit as durable

**Found by** an independent, model-run test of the volume library.

**Symptom.** After a failover had discarded a commit, `WaitUntilDurable` returned OK for it on a replica that could not reach etcd.
Such a replica also stayed attached to a deposed host that kept running, and exported no lag.

**Cause.** `WaitUntilDurable` looked for the cut only in the server's view of etcd. A forwarder can send a cut that this view lacks.
A deposed host did not end its redo streams.

**Fix.** The follower records each cut before it crosses it, and `WaitUntilDurable` checks those cuts too. The other two ways into an epoch
already have the cut in the view: a replica attaches only to the writer of its view's epoch, and a successor waits for the view that
has its cut. A deposed host ends its redo streams.

**Test.** `LibraryMisuseTest.ReplicaWithoutEtcdKnowsTheCutThatItsForwarderSent` and `ReplicaWithoutEtcdDetachesFromADeposedHost` failed
without the fix.

**Cost.** Each server keeps up to `max_cut_count` further cuts in memory.
