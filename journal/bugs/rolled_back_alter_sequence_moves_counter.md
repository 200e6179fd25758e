# A rolled-back ALTER SEQUENCE left the counter wrapped or out of bounds

**Found by** an independent, model-run test of [another fix](rolled_back_alter_sequence_repeats_values.md).

**Symptom.** After a rolled-back `CYCLE`, committed values were returned again. After a rolled-back higher `MAXVALUE`, a dump's `setval` failed.

**Cause.** The counter outlives the rollback, but had advanced by the discarded options.

**Fix.** Adding `CYCLE` replaces the counter, as a change of direction does. A counter beyond its bounds is shown and checked as the bound.

**Test.** `tests/cases/transactions/rolled_back_alter_sequence_moves_counter.py`.

**Cost.** As in PostgreSQL, the values of a transaction that adds `CYCLE` and rolls back are returned again.
