# Redo that an old snapshot holds makes the nodes low on disk space

**Found by** an independent, model-run test of [the attempt to keep a silent replica's snapshots](bug_short_pause_expires_replica_snapshot.md).

**Symptom.** With a replica paused, updates of a 10 MB table on 512 MiB disks failed with 53100 from second 36 to second 60.
An open REPEATABLE READ transaction on the writer has the same effect, also on 0.2.0.

**Cause.** A node counts its backlog as used disk space, but reports held redo only as a share of `redo_memory`. So the
writer never gives up a snapshot for disk space.

**Tried, in e4aedc7.** A node also reported held redo as a share of the space left above its reserve. Both scripts passed, but
another independent, model-run test found two faults.

| Fault | Cause |
|---|---|
| With 1,000 single-row commits a second, a paused replica still caused 53100 | A snapshot pins WAL files, whose groups are padded to 4 KiB: 0.39 MB of redo held 50 MB |
| One node near its reserve ended the snapshots of all servers, although one low node refuses nothing | The writer acts on the highest share of any node |

**Outcome.** That change and the longer hold for a silent replica are both undone, so a paused replica refuses no write again. The open transaction's
case is **not fixed**. Untried: report the pinned WAL bytes in a field of their own, and act only if those nodes being low would refuse commits.

**Tests.** `disks/old_snapshot_fills_disks_and_refuses_writes` is expected to fail. The script of this name,
`quorum/small_commits_fill_disks_behind_silent_replica` and `quorum/one_low_disk_expires_all_snapshots` each failed with one of the undone changes.
