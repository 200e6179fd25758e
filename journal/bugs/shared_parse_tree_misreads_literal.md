# A generated constant took the value of a later literal

**Found by** an independent, model-run test of queries against PostgreSQL 15.

**Symptom.** `age::interval day, current_timestamp(3)` stored `2 mons` instead of `2 mons 3 days`.

**Cause.** A constant was matched with the first literal after its location. One made from a keyword thus stood in for a literal that the
grammar had consumed.

**Fix.** A tree is shared only if nothing but signs, brackets and spaces lies between each constant and its literal.

**Test.** `tests/cases/queries/shared_parse_tree_misreads_literal.py`, and `evaluation_order_cases.sql`.

**Cost.** None expected; not timed.
