# Outdated records of etcd's members cut processes off, and readmitted a replaced member

**Found by.** An independent, model-run review of [the fix that added the records](etcd_member_maintenance.md).

| Symptom | Cause | Fix |
|---|---|---|
| After a new etcd `port` and a restart of the cluster, running processes never reached etcd again | A member serves before it has updated its record, and the records replaced the addresses of `process.toml` | A process uses both sets of addresses |
| A member that was replaced under a new name while it had no identity rejoined as an extra voter | Only the names of removed voters were marked as removed | `member replace` also marks each record that has no identity and is not in the cluster file |
| With several renamings pending, `member replace` removed a live voter and kept the dead one | It took the first unlisted voter | Those that are not healthy go first, and then those in the new member's site |

**Tests.** `operator/stale_member_records_disconnect_processes`, `operator/replaced_vacant_member_rejoins` and
`test_replacement_removes_the_dead_one_of_several_unlisted_voters`, which failed before.

**Cost.** Until it restarts with a current `process.toml`, a process may try a former address, as it would a dead member.
