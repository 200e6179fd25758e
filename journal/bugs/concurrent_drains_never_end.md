# Concurrent drains never ended

Found by an independent, model-run test of the operator's tools.

## Symptom

`hexad node drain` for two of a site's three nodes at once was accepted twice, and neither command returned.

## Cause

Each command counted the other's node as one of the two that must remain. The check also used the controller's view,
which can lack a drain that has just begun.

## Fix

The command holds the lock of `admin/` from the check until it has marked the node, and reads the other nodes' marks from
etcd. `hexad node replace` uses the same code. Commands from different copies of `admin/` can still race; cancel one with
`--cancel`.

## Test

`operator/concurrent_drains_never_end`.

## Cost

Usually two more etcd reads for each drain. A refused drain holds the lock for about 10 s.
