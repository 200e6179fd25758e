# A view's date moved by a day if the literal was also a timestamptz

**Found by** an independent, model-run test of clients and dumps.

**Symptom.** `'2024-01-01' BETWEEN day AND instant`, created in Berlin, lost its row when read in UTC.

**Cause.** `BETWEEN` and `IN` convert one literal several times, but the view recorded one constant, and printed it in the zone of the
reader.

**Fix.** `ViewAnalysis::RecordLiteral` records every type. With several, the view keeps the original text, or that with the creator's
offset, after checking in two zones that it gives every recorded value. Otherwise, and for an enum or an object name beside another type,
the view is refused with 0A000.

**Test.** `tests/cases/clients/view_literal_with_two_types.py`, and `test_literal_with_several_types_keeps_its_values_in_other_time_zones`.

**Cost.** An existing view has lost the text, and must be created again.
