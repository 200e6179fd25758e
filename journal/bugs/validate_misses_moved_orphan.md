# VALIDATE CONSTRAINT accepted a table with an orphan

**Found by** an independent, model-run test of recorded client histories.

**Symptom.** The constraint was marked as validated, and the orphan remained.

**Cause.** The orphan moved behind the scan.

**Fix.** See [the same bug](validate_foreign_key_misses_moved_row.md).

**Test.** `tests/cases/history/validate_misses_moved_orphan.py`.

**Cost.** As there.
