# An array's text bypassed the limit on a result row

**Found by** an independent, model-run test of queries against PostgreSQL 15.

**Symptom.** Four arrays of `1e-999` made a row of 382 MiB.

**Cause.** The limit counted the stored encoding, which can be 250 times smaller than the text.

**Fix.** The output of an array is checked after each element, and that of all arrays of a row after each column, in a DataRow and in `COPY
TO`. The limit is 64 MiB. A DataRow that fails is removed from the output. Other types at most double, and are not counted, so that every
stored row stays readable.

**Test.** `tests/cases/queries/array_output_exceeds_row_limit.py`, and `test_oversized_array_output_leaves_the_connection_usable`.

**Cost.** None expected; not timed.
