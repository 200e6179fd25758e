# COPY stored zero for a number in an interval column with fields

**Found by** an independent, model-run test of 0.3.0.

**Symptom.** `30` in an `interval day` column became `00:00:00`.

**Cause.** COPY parsed the text without the column's modifier, and then truncated it.

**Fix.** The modifier is part of the `ValueContext`, so array elements get it too.

**Test.** `schema/copy_ignores_interval_fields`.

**Cost.** None measurable is expected; not timed.
