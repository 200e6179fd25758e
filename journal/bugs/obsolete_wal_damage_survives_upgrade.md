# WAL damage that accumulated under 0.2.0 still loses a directory at the upgrade

**Found by** an independent, model-run test of [the fix for WAL damage](obsolete_wal_damage_loses_volume.md). **Not fixed.**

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

**Test.** `test_damage_in_obsolete_wal_groups_is_skipped` in `test_upgrade.py` is expected to fail on the archive of 0.2.0, and passes once the
current build has run on it. The nodes keep their files.
