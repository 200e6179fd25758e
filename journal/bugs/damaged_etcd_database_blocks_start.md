# Two members with a damaged database kept etcd down after a power loss

Found by an independent, model-run test of data at rest.

## Symptom

After a power loss everywhere, two members had a damaged `member/snap/db`. They exited at every start, and the seven intact
members never formed a majority. Under a live majority, one such member exited until an operator replaced it.

## Cause

The supervisor checked only the newest log file, so the member never became lost. While it ran it took a voting slot, and
while it was down the others lacked its reply.

## Fix

After etcd has failed, `CheckEtcdData` looks for evidence of damage. With any of the following the member becomes lost, and the
supervisor keeps running. Otherwise it exits as before.

- A record of any log file is damaged.
- The log lacks entries that no valid snapshot file covers. This is skipped for versions after 3.6, which may need no such file.
- The database has no valid meta page, a reachable page is malformed or beyond the file's end, or a revision or a member does not parse.
- The database is missing, empty or older than the snapshot, and there is no `.snap.db` file to install.

The formats and conditions were checked against the sources of etcd 3.4.23 and bbolt 1.3.6. Only 3.4.23 was run.

## Why it is safe

- To the start rule, the member loses its disk at that moment. The rule's model allows that step in every phase.
- A kill or a full disk leaves none of these states. bbolt copies on write and keeps the previous meta page, etcd syncs a snapshot file before the
  log names it, and a torn last record is accepted. A port in use or a wrong version damages no file.
  An I/O error or an unknown format version ends the supervisor.
- Nothing is stored: only the marker is removed, and the next run decides again. The files are renamed only after the other
  members have committed the join lock.

Rejected: counting a member as lost after repeated failures. Four intact members with a port in use would lower the required
logs to five, and three restored disks among those could then lose a committed entry. Also rejected: checking before every
start, where an error in the check would disable members whose etcd works.

## Tests

The case `disks/damaged_etcd_database_blocks_start`, and `tests/integration/test_etcd_damage.py`.

## Cost and limits

After a failure of etcd the supervisor reads the member's files once, and answers no request meanwhile. Damage that leaves
the structure valid is not detected, nor is damage with which etcd hangs or keeps running.
