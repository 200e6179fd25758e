# A referential action hid a REPEATABLE READ conflict

**Found by** an independent, model-run test of recorded client histories.

**Symptom.** An `UPDATE` after an action on the same row overwrote a committed change without 40001.

**Cause.** The action had put the latest version into the write set, whose rows are not compared with the snapshot.

**Fix.** The action fails with 40001. See [the same cause](repeatable_read_cascade_mixes_row_versions.md).

**Test.** `tests/cases/history/cascade_hides_repeatable_read_conflict.py`.

**Cost.** As there.
