# A deleted row hid another row with the same key hash

**Found by** an independent, model-run test of the engine.

**Symptom.** An `UPDATE` skipped a row after another row, with a chosen key, was deleted.

**Cause.** The stamp reset log identified rows by `HashKey`, for which collisions are easy to compute, and did not compare the tree.

**Fix.** A reset has the tree and a `KeyFingerprint`: a key of up to 23 bytes itself, or else 184 bits of its SHA-256. Whole keys would have left the
log's size unbounded. Row locks still use the hash, where a collision only causes a wait.

**Test.** `tests/cases/engine/colliding_key_hides_row_from_update.py`.

**Cost.** A reset takes 48 bytes instead of 32, and erasing a longer key computes a digest. Not timed.
