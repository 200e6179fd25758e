# A schema change without its quorum blocks every read on the writer

**Found by** an independent, model-run test of a recorded history.

**Symptom.** With three nodes paused, a `TRUNCATE` ended in 08007. Reads of other tables on the writer then waited, and ended in 08007 too.

**Cause.** The writer has one catalog, the newest, so every statement observes the last schema change and waits for it.

**Not fixed.** Planning reads against the last durable catalog was examined, and not built. Table locks are released before a commit is
durable, and the cached tree roots and plans assume the newest catalog, so a mistake there would give a wrong answer instead of a wait.

**Test.** `clients/undurable_schema_change_blocks_all_reads` is expected to fail.
