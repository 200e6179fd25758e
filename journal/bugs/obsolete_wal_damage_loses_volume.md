# Damage in materialized WAL groups went unnoticed, and the volume did not open after a restart

**Found by** an independent, model-run test of the storage node.

**Symptom.** One bit of a materialized chunk was flipped in the WAL of four idle nodes, 12 s apart. After a clean stop all four
refused to start, although every page file was intact.

**Cause.** The periodic check of the WAL read one block and verified no checksum. An idle node never leaves its current WAL file. A
start replays that file from its beginning, and took any damaged group for the loss of the directory.

**Fix.** Two independent changes.

1. The scrubber verifies every durable group that a start would replay. After damage the WAL starts a new file, the copies
   materialize the old file's chunks as soon as the minimum read point allows, and the file is deleted and not recycled.
2. The manifest records `first_needed_wal_position`: the lowest position of a chunk above a recorded base, or of a detached one,
   and at most the durable position. The manifest has the effect of every other entry below it, as it already had for released
   files. A start skips damaged groups that end at or below that position. This also covers damage to a stopped node.

Damage above the position is handled as before, and a WAL that ends below a recorded position above it is still a rollback.

Two details of the second change:

- A replay can link a chunk that the previous process no longer listed, such as one that was logged for an earlier copy of the
  segment. The node might then acknowledge a chunk below the recorded position. So a start lowers the position first, if it must.
  Ignoring all entries below the position would be simpler, but 0.2.0 keeps the unknown field and does replay them: after a
  downgrade and an upgrade, an acknowledged chunk could be ignored.
- An intact run id before a skipped one must not replace the manifest's.

A damaged group whose chunks are still needed stays a risk until they can be materialized, which takes a writer that advances the
minimum read point. `hexad verify` fails meanwhile.

**Tests.** In `damaged_files_test.cc`: `StartSkipsDamagedGroupsOfMaterializedChunks` and `RemovedFilesAreReplaced`, which failed with the
changes disabled, `WalFileWithDamagedChunksIsDeletedOnceTheyAreMaterialized` and `StartNeverSkipsADamagedGroupOfNeededChunks`.
`test_verify.py` damages the WAL of a real node, and failed on 6d5c0c9.

**Cost.** A node reads up to 4 MiB of its WAL a second, also while idle; the effect on latency was not measured. The manifest has one
more field. The format version stays 2: 0.2.0 ignores the field, and a manifest without it tolerates no damage.
