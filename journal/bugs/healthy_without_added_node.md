# `status --wait` passed although an added node had never replied

Found by an independent, model-run test of the operator's tools.

## Symptom

After `hexad node add`, with the node never started, `status --wait` exited with 0 and had no row for it.

## Cause

The report listed only the nodes that the controller knows, and the controller knows those of its own `process.toml` and
those that have registered.

## Fix

The command lists every other storage node of the cluster file as `unregistered`, and counts it in its site.

## Tests

The case `operator/healthy_without_added_node`.

## Cost

None.
