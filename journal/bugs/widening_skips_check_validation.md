# Widening a column left rows that violate a check

**Found by** an independent, model-run test of 0.3.0.

**Symptom.** `length(to_hex(x)) <= 8` stayed validated for -1 as a `bigint`.

**Cause.** A change without a rewrite bound the checks again, and validated none.

**Fix.** It validates each check that passes the wider integer to a function or a bit operator. Comparisons and arithmetic cannot change.

**Test.** `schema/widening_skips_check_validation`, and `schema_edge_cases.sql`.

**Cost.** Such a widening scans the table.
