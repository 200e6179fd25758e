# The former host of a replaced server became a writer that no client found

Found by an independent, model-run test of the operator's tools.

## Symptom

After "Replace a lost site", the former host of the site's server booted and won a failover. `hexad dsn` and `hexad status`
found no writer, and the listed server of that name served 1,000 of 1,500 rows.

## Cause

etcd and the election identify a server by its name. The former host's certificate stays valid, and its `process.toml`
does not show the move. Controllers and [storage nodes](former_host_of_node_displaces_successor.md) had the same
mistake. etcd's members already have records, and a proxy competes for no role.

## Fix

Once it listens, each of these processes writes its host and its certificate's issue time to `/hexad/hosts/NAME`, by
compare-and-swap. It replaces another host only if its certificate names its own host and is no older. The record keeps
the replaced pair. A server or controller that finds its own pair there stops as on SIGTERM, so a writer hands over.

- No commit is at risk. The only effect is that a process stops, which the fault model permits at any time. Claims,
  fences and quorums do not read the record.
- A server that is added or moved has a new certificate, which is in no replaced pair. The current host is never stopped.
- A failed read or write stops nothing, and is repeated. An etcd member of 0.2.0 refuses the write, and logs that,
  until its upgrade.
- The volume library does not use the record.

Rejected: a revocation by `hexad init`, which would stop the running server before its successor exists. Also rejected:
stopping every process with an older certificate, as a clock that was set back would then stop the legitimate one.

A former host that never wrote its record, or whose certificate has changed since, is
[recognized by its successor's file](unstarted_former_host_becomes_writer.md). The check does not delay a claim, so a former server can be the writer until
its next read of the record.

## Tests

`operator/former_host_of_server_becomes_writer`, `operator/moved_writer_keeps_role` and `HostRecordTest`.

## Cost

One small etcd read a second for each server and controller, and a new key, which 0.2.0 ignores. A move back to a former
host needs the new `credentials.pem`, not only `process.toml`.
