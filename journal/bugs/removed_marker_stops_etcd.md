# Every etcd member exited when its marker directory was removed

Found by an independent, model-run test of the operator's tools.

## Symptom

Removing `/dev/shm/hexad-UID`, as systemd-logind does at logout, ended every member at its next marker write.

## Cause

A failed write of the marker threw, and that ends the supervisor. etcd's client socket is in the same directory.

## Fix

The supervisor creates the directory again. If the write still fails, it removes the marker, since one that no longer
advances would verify a rolled-back log. Only if that fails too does it stop. It keeps a descriptor of the socket's
file, through which it still connects after the file has been unlinked.

Rejected: moving the socket into the data directory, where it breaks tools that copy that directory.

## Tests

`test_members_outlive_their_marker_directories`, and the case `operator/removed_marker_stops_etcd`.

## Cost

`etcdctl` finds no socket until that member restarts.
