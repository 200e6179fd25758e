# WAL damage that accumulated under 0.2.0 still loses a directory at the upgrade

**Found by** an independent, model-run test of [the fix for WAL damage](obsolete_wal_damage_loses_volume.md). No start can
repair it safely, so it has a check and a salvage.

**Symptom.** A cluster of 0.2.0 was stopped, one bit of a materialized WAL group was flipped on four nodes, and the new program started. No row was reachable.

**Cause.** A manifest of 0.2.0 has no `first_needed_wal_position`, so a start skips no damaged group.

**Why it stays.** Nothing else on the disk says what a damaged group held. It may have been a copy's last acknowledged chunk.

| Option | Verdict |
|---|---|
| Skip the group if every chain is unbroken without it | Unsafe. A lost last chunk breaks no chain |
| Also require a later intact chunk of each copy | Unsafe. Chunks beyond a hole are logged before those that fill it |
| Skip it, and start the copies as unverified | Unsafe. Recovery tolerates two silently old copies, and these would be four |

**What avoids it.** Restart one node at a time, with `hexad status --wait` after each. With the same damage on four running nodes, each retired its
directory and was rebuilt, and all rows were there after a further restart of the whole cluster.

**Check and salvage.** `hexad node check-disk` runs a start's replay without changing a file. With `--accept-data-loss` it sets a flag in
the manifest, and the next start takes the third option above. That start applies etcd's cuts before the replay, as a skipped group may have held one. A flag of
`hexad storage` was rejected: left in a unit file, it would salvage every later damage silently.

**Tests.** `test_wal_damage_of_release_0_2_0_is_found_and_salvaged` in `test_upgrade.py`, and `SalvageSkipsNeededGroupsAndCutsAndFetchesTheirChunks`.
