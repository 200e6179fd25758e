# A printed NULLIF had another type

**Found by** an independent, model-run test of clients and dumps.

**Symptom.** A restored check with `nullif(date, timestamp)` refused a row that the original accepts.

**Cause.** The implicit cast of the first argument was printed, and that argument gives the result its type.

**Fix.** Casts between types that have mixed operators are not printed in NULLIF.

**Test.** `tests/cases/clients/printed_nullif_changes_type.py`, and `test_printed_condition_has_the_value_of_the_original`.

**Cost.** None.
