# Redo that an old snapshot holds makes the nodes low on disk space

**Found by** an independent, model-run test of [the attempt to keep a silent replica's snapshots](short_pause_expires_replica_snapshot.md).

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

That change and the longer hold for a silent replica were both undone.

**Fix.** A node reports two further space levels: with half as much held redo again, and with none. Both count the pinned WAL files.
The writer applies its rule for refusals to each, and gives up the oldest snapshots only if the first refuses more than the second.
So one low node, or nodes that are low in any case, end no snapshot. While a segment lacks its write quorum, any one of its members does, since
the repair may need that space (`quorum/snapshot_blocks_urgent_repair`).

**Why no commit is at risk.** Only the minimum read point rises sooner, as it does under memory pressure. It never exceeds the durable LSN.

**Tests.** `disks/old_snapshot_fills_disks_and_refuses_writes` and `quorum/small_commits_fill_disks_behind_snapshot` failed before. The script of this name,
`quorum/small_commits_fill_disks_behind_silent_replica` and `quorum/one_low_disk_expires_all_snapshots` each failed with one of the undone changes.

**Cost.** On nearly full disks, a snapshot can end (72000) before `max_snapshot_age`. One new protobuf field, which release 0.2.0 ignores.
