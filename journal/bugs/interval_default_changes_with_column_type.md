# Widening an interval column changed its default

**Found by** an independent, model-run test of 0.3.0.

**Symptom.** `1 day` became `1 day 12:00:00`.

**Cause.** The literal was truncated in a cast, which the change of type discarded.

**Fix.** The binder truncates the literal, and keeps the modifier in its type. A default that 0.3.0 stored cannot be told from an explicit
cast, and keeps its full value.

**Test.** `reports/interval_default_changes_with_column_type`, and `schema_edge_cases.sql`.

**Cost.** None.
