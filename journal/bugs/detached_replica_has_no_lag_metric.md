# A replica without a writer had no lag metric

Found by an independent, model-run test of the operator's tools.

## Symptom

A replica whose `process.toml` named only a stopped etcd member did not learn of a switchover. It served the old rows
for as long as it ran, and no server exported `hexad_replica_lag_seconds` for it, so no alert fired.

## Cause

Only the writer exported the metric, and only for replicas that had reported in the last 3 s. Its samples came from
replicas that advanced, so an attached replica that stood still had a lag of 0. The replica knew only the etcd addresses
in its file.

## Fix

A server without a writer exports its own series: the time since it had one. The writer reports at least the age of the
oldest redo that a replica lacks. The alert takes the maximum for each replica, so it keeps its timer when the exporter
changes. Processes also [follow etcd's members](etcd_member_maintenance.md), so the replica of the report
reattaches.

A replica without a writer still serves reads: that is what keeps reads available during a failover, and it shows one
log position and never moves backward.

## Tests

`tests/integration/test_replica_lag.py` and `ReplicaProgressTest.LagOfReplicaThatDoesNotAdvanceGrows` failed on 6d5c0c9.
Case: `standalone/detached_replica_has_no_lag_metric`.

## Cost

One more series on a detached server. No format or message changes.
