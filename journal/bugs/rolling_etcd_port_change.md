# A rolling change of etcd's `port` cut every running process off from etcd

**Found by.** An independent, model-run test of the operator's tools.

**Symptom.** Three members were restarted with new ports, and `status --wait` passed after each. The writer then had no lease, and
no replica took over when it was killed.

**Cause.** A process reads the members' addresses every 5 s, through those that it already has. All three moved between two reads,
and it never read `process.toml` again.

**Fix.** A member reports that it is announcing its address from its start until it has recorded it, and for 7 s more if that has
changed. `status --wait` waits for that, and `member replace` waits as long after a move. A process whose read fails also takes the
addresses in its `process.toml` as it is now, which covers one that was paused or cut off.

**Tests.** `operator/rolling_etcd_port_change_disables_failover` and `operator/redeployed_file_restores_etcd_access`, which failed
before.

**Cost.** 7 s for each moved member, and a new field in the member's state, which 0.2.0 ignores. The delay is no proof that every
process has followed. One that has not needs its new file.
