# Concurrent member replacements removed etcd's majority

Found by an independent, model-run test of the operator's tools.

## Symptom

`hexad member replace` for two of three members at once succeeded twice, and `hexad certificates revoke` for nine members
removed five. The replaced members need a leader to join, so etcd did not return.

## Cause

Each command checked that the other members had a majority, and counted those that the other commands were about to remove.

## Fix

The command holds the lock of `admin/` from the check until the removal. The check already reads the voters linearizably.
The kernel releases the lock of a command that dies.

Commands that run from different copies of `admin/` can still race, as the manual says. A lock in etcd was not built: it
needs a timeout, and etcd cannot make a member's removal conditional on a key.

## Test

`operator/concurrent_member_replace_stops_etcd`.

## Cost

Other commands that need the lock, `hexad init` included, wait without a message: about 10 s for each refused command.
