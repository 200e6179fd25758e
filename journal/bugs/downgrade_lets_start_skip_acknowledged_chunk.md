# After a downgrade and an upgrade, a start skipped an acknowledged chunk

**Found by** an independent, model-run test of [the fix for WAL damage](obsolete_wal_damage_loses_volume.md).

**Symptom.** A node became a learner of a segment that it had held before, restarted as 0.2.0, and was promoted. One of the earlier copy's
WAL groups was then damaged. The new release skipped it, and the node returned as a verified voter with a lower SCL. No client saw a loss.

**Cause.** The replay of 0.2.0 links the earlier copy's chunks, but that release keeps `first_needed_wal_position` as an unknown field,
and never lowers it.

**Fix.** A start tolerates no damage if 0.2.0 has run since the position was computed. Every run logs its id before it acknowledges
anything, so such a run leaves one of two traces:

- A run id at or above the manifest's `wal_position` lacks the byte that this release appends. Damage to that group is never tolerated.
- 0.2.0 has saved the manifest since, so `run_id` differs from the new field `unneeded_wal_run_id`.

With an intact WAL, the start computes the position again from its replay, and saves the manifest.

**Tests.** `DowngradeTest` writes both traces. `StartSkipsNoDamageAfterLegacyRun` and `StartSkipsNoDamageAfterLegacyManifestSave` failed before the fix.

**Cost.** One manifest field and one byte of each run id entry, both of which 0.2.0 ignores. The format version stays 2. The first start after
a downgrade retires the directory for any WAL damage, as 0.2.0 does, and otherwise saves the manifest once more.
