# A check with `IN` on an array column could not be restored

**Found by** an independent, model-run test of schema changes.

**Symptom.** Its printed definition gave 0A000, "a multidimensional array".

**Cause.** Every list was printed as `ANY (ARRAY[...])`.

**Fix.** A list of arrays is printed as comparisons joined by `OR`.

**Test.** `tests/cases/schema/array_in_list_is_printed_as_nested_array.py`, and `test_printed_condition_has_the_value_of_the_original`.

**Cost.** None.
