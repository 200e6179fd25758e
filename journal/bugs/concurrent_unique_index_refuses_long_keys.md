# A concurrent build refused valid rows with long keys

**Found by** an independent, model-run test of 0.3.0.

**Symptom.** An INSERT got 54000 only during the build.

**Cause.** The log's key joined the entry's key and the row's key.

**Fix.** Beyond the limit, the end moves to the log's value, and a digest takes its place.

**Test.** `schema/concurrent_unique_index_refuses_long_keys`.

**Cost.** None.
