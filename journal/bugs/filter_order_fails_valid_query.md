# A guarded condition failed where PostgreSQL returns rows

**Found by** an independent, model-run test of SQL against PostgreSQL.

**Symptom.** `WHERE $1 <> 0 AND id = 100 / $1` and `WHERE value::int > 18 AND kind = 'age'` ended in 22012 and 22P02.

**Cause.** Index keys were computed before any condition, and the conditions ran in the order of the text.

**Fix.** Conditions that depend on no row run before the keys, and plain comparisons before the other conditions. A full order by cost, as
in PostgreSQL, would fail queries that 0.2.0 answered, because their guard comes first but costs more. PostgreSQL's manual guarantees no
order.

**Test.** The script of this name, which failed before. `sql/date_comparison_precedes_guard` failed with a first version, which took
every implicit cast for safe.

**Cost.** A failing condition that depends on no row now fails on an empty table too, as in PostgreSQL.
