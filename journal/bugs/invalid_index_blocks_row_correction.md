# An unfinished index kept a row from being corrected

**Found by** an independent, model-run test of the fix for `concurrent_index_never_gets_its_lock`.

**Symptom.** If the index's expression failed for a row, so did its `UPDATE` and `DELETE`.

**Cause.** Writers encoded the old entry of every index before they looked at its state.

**Fix.** They skip an abandoned index. In any other unfinished one, a stored row that cannot be encoded has no entry.

**Test.** `schema/invalid_index_blocks_row_correction`.

**Cost.** One comparison for each index of a written row.
