# After the upgrade, an index on AT TIME ZONE could be stale

**Found by** a review of the immutable functions that 0.4.0 changes.

**Symptom.** By reading: an index of 0.3.0 on `instant AT TIME ZONE zone` had other keys than 0.4.0 computes, for a zone such as `' 5'`.

**Cause.** [The fix of that offset's sign](unlisted_query_differences.md) also applied to stored results.

**Fix.** `timezone` gets a legacy copy, [like the regular expressions](upgrade_leaves_regex_index_stale.md), unless its zone is a constant
that starts with neither a space nor a dot.

**Test.** `CatalogTest.StoredTimeZoneOffsetsKeepTheSignOfTheirRelease`.

**Cost.** Such an index serves no lookup until it is created again.
