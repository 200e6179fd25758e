# `ANY` and `ALL` could not be interrupted

**Found by** an independent, model-run test of queries against PostgreSQL 15.

**Symptom.** `body ILIKE ANY (...)` ran for 31 s despite a timeout of 0.5 s, and stalled the other sessions of its thread.

**Cause.** Nothing within an expression checked for an interrupt.

**Fix.** A function or a cast with an argument above 1 KiB checks and may yield. So do every 256th element of an array, the compilation of a
regular expression, and every 16,384 steps of a match. A compiled expression is reference-counted, since its user can now yield.

**Test.** `tests/cases/queries/quantifier_ignores_statement_timeout.py`, and `test_statement_timeout_ends_query_that_reads_no_table`.

**Cost.** One test of the size of each argument of a function or a cast. Not timed.
