# Overlapping commands lost edits of the cluster file, and `user create` failed with a member down

Found by an independent, model-run test of the operator's tools. CI also saw the second, in `test_users`.

## Symptom

Twelve `hexad node add` commands at once all exited with 0, and eight nodes were missing from the file. In a local
cluster, two of them also took the same port. `hexad user create` failed with "a comparison failed, possibly because
another etcd member applied the same transaction" when the first member that it tried was down or slow.

## Cause

Each command edited the text that it had read at its start, and `node remove` did so after a wait of any length.

A process's first write compares the format key with revision 0, and so always fails once. After a hedge, the client
cannot tell that from a duplicate of its own write, and reports an unknown outcome. `user create` gave up on it.

## Fix

`ClusterDirectory::EditAndInitialize` locks the directory, reads the file again, edits it and writes the process files.
`node add`, `node remove`, `node replace`, `member replace` and `init` use it.

`user create` repeats an attempt with an unknown outcome. If the user then exists with this command's verifier, whose salt
is random, the command has succeeded.

## Tests

Both tests in `tests/integration/test_concurrent_commands.py` failed on 6d5c0c9. Case:
`standalone/concurrent_node_add_loses_entries`.

## Cost

These commands wait for a `hexad local up` that is running in the same directory.
