# After the upgrade, stored checks and views with a common pattern failed

**Found by** an independent, model-run test of the upgrade from 0.3.0.

**Symptom.** A table with `CHECK (email ~ '^[\w-.]+@')` refused every write with 2201B. A view with that pattern, or with
`COALESCE(unnest(a), 0)`, could not be read.

**Cause.** 0.4.0 refuses what PostgreSQL refuses, and applied that to definitions that 0.3.0 had accepted.

**Fix.** A stored expression [keeps its rules](upgrade_leaves_regex_index_stale.md). A view records whether it was created under the new
ones. An older view may have a set-returning call in `CASE`, `COALESCE` or a condition, and a constant pattern that is now invalid gets
RE2's rules. Its valid patterns get PostgreSQL's, because a view stores no results.

**Test.** `CatalogTest.StoredRegularExpressionsKeepTheRulesOfTheirRelease` and
`CatalogTest.ViewOfFormatVersion3KeepsSyntaxThatPostgresRejects`.

**Cost.** Format: `View.has_postgres_syntax`. The dump of such a definition does not restore, as it never did in PostgreSQL.
