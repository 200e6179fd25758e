# After a restore of etcd, running servers missed membership changes

**Found by** an independent, model-run test of the control plane. Release 0.2.0 has it too. The fault model assumes that etcd loses no write, but the
manual describes restores, and this backup lacked only lease renewals.

**Symptom.** The volume grew after the restore. A replica that had kept running never learned of the new segments, took over, and cut the log at the
first record of one: 3,500 of 6,000 acknowledged rows were lost. In other runs the replicas aborted, or answered 58030.

**Cause.** Servers and controllers read only the keys that have changed since their last revision. While the restored etcd was below it, their reads failed.
Once it had passed, they continued from there, and skipped whatever had been written at the reused revisions.

**Fix.** Both read through `VolumeReader`, which reads every record again:

- after it has seen etcd below its revision;
- if it finds a new term after a failed read or a pause of over 1 s. That covers a process that was paused or cut off while etcd was behind, because
  each membership change after a restore is in a new term.

An independent, model-run test of this fix still lost 2,000 rows, with a controller that was paused from before the backup until after the restore. It
saw no failure, and kept its term. A controller now also starts a term after `takeover_timeout` from the start of its last update, which covers a pause
before that update's reply too (`RestoredEtcdTest`).

Storage nodes always read their records in full.

**Why no commit is at risk.** A full read is one linearizable transaction, as at a start. It must reach the known revision and contain the known
history, and a membership that is not newer than the applied one is ignored.

**Tests.** Without the fix, `operator/restored_etcd_loses_commit` lost the rows in 4 of 7 runs. `VolumeReaderTest` covers both conditions, and that nothing else reads in full.

**Cost.** One full read for each process if a controller takes over and changes a membership while that process cannot read etcd.

**What remains.** The processes still cannot read etcd until it has passed their revision, so no replica takes over meanwhile:
KnownIssue.RestoredEtcdDelaysFailover. A storage node that restarted after the backup likewise ignores lower revisions: growth waited 57 s, and on an idle
volume a dead node was not replaced within 150 s. Restarting the nodes ended both, and the test covers only the servers. Their logs now say to restart them. Accepting a lower revision was examined and not built: the election, the wait for
a membership and the controller's snapshots all compare revisions, and an old etcd that is only briefly in place must stay ignored.
A process that sees neither condition can still miss a changed node record until its restart.
