# Documented maintenance of etcd's members stopped etcd or left dead voters

Found by independent, model-run tests of the operator's tools.

## Symptom

| Case | What happened |
|---|---|
| `operator/replaced_etcd_member_rejoins` | A member that had been replaced under a new name rejoined as a tenth voter |
| `operator/old_member_evicts_successor` | A former host with an empty disk removed its running successor |
| `operator/renamed_members_leave_voters` | Renaming three members left 11 voters |
| `operator/added_member_stops_etcd` | A rebooted member added an unstarted one as a voter, and etcd lost its majority |
| `operator/peer_port_change` | A rolling change of `peer_port` stopped etcd |
| `standalone/stale_etcd_addresses_disable_failover` | After every member had moved, the servers reached none, and there was no failover |

## Cause

Every process trusted its own `process.toml`, which may be outdated. etcd's member list cannot replace it: it has no
entry for a member between two identities, no name for one that has not started, and no trace of a removed one.

## Fix

etcd holds a record for each name (`/hexad/etcd_members/NAME`): its site and addresses, or that it was removed. `hexad
member replace` writes it before it removes an identity. A member writes its own once it votes, and before it gives up
an identity.

- A member may rejoin if its log has a current identity, or if its record names its address. With no record, as after an
  upgrade, it may if etcd lists it at that address, or has fewer voters than its file. Otherwise it exits and keeps its
  files.
- Only the rejoin path reads the records, and it has a leader. The start rule is unchanged, so a start after a power
  loss needs nothing new. A failed read is repeated, and never counts as a missing record.
- Another member is added only before a removal from an even number of voters. Only that removal lowers the majority,
  and that addition never raises it. The records say whom to add.
- `member replace` counts the members that have a record and have not started, so each renaming removes one unlisted
  voter, and a repeated command none.
- A member that votes updates its peer URL in etcd.
- Storage nodes, controllers and servers read the records every 5 s, and use those addresses. They do not store them.
- `status --wait` fails while etcd has a voter that the cluster file lacks.

Rejected: refusing a changed peer URL by a file in the data directory. Damage to that file would refuse an intact
member. Also rejected: following etcd's member list, which has no sites, and needs a new permission for every kind of
certificate.

## Tests

`tests/integration/test_etcd_maintenance.py`, and the cases above.

## Cost

One more small etcd read every 5 s for each process. A new key, which 0.2.0 ignores. A member that is moved to a new
host with an empty disk now needs `hexad member replace` first, as the manual has always said.
