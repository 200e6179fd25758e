# A second start retired a directory for WAL damage that the first had skipped

**Found by** an independent, model-run review of [the fix for WAL damage](obsolete_wal_damage_loses_volume.md), and confirmed in a unit test.

**Symptom.** A node had held an earlier copy of a segment, and one of that copy's WAL groups was damaged. The first start skipped the group. The
second, before the scrubber had replaced the file, retired the whole directory.

**Cause.** The replay linked the earlier copy's chunks to the new copy, so the start lowered `first_needed_wal_position` below the damage.

**Fix.** The manifest lists the gaps that the last start skipped, and a start tolerates those too. A start whose gaps differ from the list saves the
manifest before it acknowledges anything. No run id before a listed gap replaces the manifest's.

**Why no commit is at risk.** The process that recorded a gap never read it, so nothing that it acknowledged is there. The gap was below the
recorded position when it was first skipped. New damage to a needed group still retires the directory.

**Test.** `DamagedFilesTest.SecondStartSkipsTheSameGroupsAfterTheFirstLinkedAnEarlierChunk` failed without the change, at the second start.

**Cost.** The manifest has one more field, which 0.2.0 ignores. The format version stays 2. A start that finds new damage saves the manifest once more.
