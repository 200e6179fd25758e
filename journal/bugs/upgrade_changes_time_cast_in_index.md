# After the upgrade, an index on a cast from text to time was stale

**Found by** an independent, model-run test of the upgrade from 0.3.0.

**Symptom.** With a unique index of 0.3.0 on `deadline::time` and the text `2024-01-01 23:59:59.9999999`, a lookup missed the row and a
duplicate committed.

**Cause.** 0.4.0 reads that time as 24:00, as PostgreSQL does. 0.3.0 had stored the key 00:00.

**Fix.** A stored cast from strings to times, also in arrays, keeps its rules, [like the regular expressions](upgrade_leaves_regex_index_stale.md).
A second reading of the changes to `src/sql/functions` and `src/sql/types` found no further immutable function or cast with another result.

**Test.** `CatalogTest.StoredCastsToTimeKeepTheEndOfDayOfTheirRelease`. The report's script also passed on data of c19c3e76.

**Cost.** Format: a new cast stores another `detail`. An old index with such a cast serves no lookup or `ON CONFLICT` until it is created again.
