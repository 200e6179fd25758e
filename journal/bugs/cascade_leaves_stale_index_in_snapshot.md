# After a referential action, REPEATABLE READ used stale index entries

**Found by** an independent, model-run test of recorded client histories.

**Symptom.** An index scan deleted a row that did not match, counted a deleted row, or failed with XX001.

**Cause.** The action maintained the index entries of the latest version, and the snapshot had those of an older one.

**Fix.** The action fails with 40001. See [the same cause](repeatable_read_cascade_mixes_row_versions.md).

**Test.** `tests/cases/history/cascade_leaves_stale_index_in_snapshot.py`.

**Cost.** As there.
