# Commits made while etcd was down vanished in a restore of three disks

**Found by** an independent, model-run test of combined outages.

**Symptom.** Three disks were restored to before an outage of etcd, and the fourth holder started last. The volume opened without 165 of 234
acknowledged rows, the fourth disk discarded them too, and `hexad status --wait` passed.

**Cause.** Only the lease recorded the commit LSN, and recovery stopped listening at the first trusted read quorum.

**Fix.** While its lease is two renewals old, the writer sends the commit LSN to the controllers, which sync it. A recovery that relies on
unverified copies asks the controllers and the servers, and hears every node that answers. While a voter is missing, it waits up to 10 s for a
majority of the controllers. A node whose VDL a cut voids without consent refuses to start, names the loss and keeps its disk.

Waiting for every copy after an old lease was rejected, since every power loss leaves one. So was waiting for the controllers without a
limit: within the fault model they are never needed. A controller or a backup that returns after the opening does not close the volume again.

**Test.** `outages/commits_during_etcd_outage_vanish_silently`, and two cases of `DataLossTest`.
`TornLogTest.ReplicaAndCopyAheadOfTheOpenLogAreRebuilt` expected the last holder to be replaced silently. It now expects the report first.
Two cases of `DivergenceTest` cut commits without consent. They now give it, and a third expects the refusal.

**Cost.** Nothing while etcd works. Up to ten syncs a second on each controller while it does not. A recovery on unverified copies waits up to
0.75 s for a silent process, and 10 s without controllers. Not timed.
