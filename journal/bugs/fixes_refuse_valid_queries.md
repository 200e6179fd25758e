# Two fixes refused queries that 0.3.0 answered correctly

**Found by** a review of the new uses of 0A000.

**Symptom.** A view with `'open' IN (state, note)`, where `state` is an enum, and `((SELECT ... FOR UPDATE), a) < (b, c)` with a correlated
subquery, gave 0A000.

**Cause.** [The first](view_literal_with_two_types.md) can be wrong only after that label is renamed. [The
second](volatile_subquery_is_treated_as_stable.md) was bound to an expression that evaluates a field several times.

**Fix.** The view keeps its literal and records the label, and only renaming that label is refused. The comparison has a second form that
evaluates each field at most once. Three refusals stay. `array_to_json(a, true)` gave 42883 before. A view's literal without an offset that
is both `timestamptz` and `text` was answered wrongly. A set-returning function in `CASE` or `COALESCE` gets 0A000 from PostgreSQL too.

**Test.** `test_literal_that_is_a_label_and_another_type_keeps_its_values`, `test_sql_side_effects.py` and `evaluation_order_cases.sql`.

**Cost.** Format: a view's reference of kind `kSharedLiteral`. A view of 0.3.0 lacks it, and must be created again.
