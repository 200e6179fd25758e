# A rolled-back migration left an identity column exhausted

**Found by** an independent, model-run test of the late fixes of 0.4.0.

**Symptom.** After `BEGIN; ALTER TABLE t ALTER id TYPE bigint; SELECT setval('t_id_seq', 3000000000); ROLLBACK`, every insert gave 2200H.

**Cause.** [To repeat no value](rolled_back_alter_sequence_repeats_values.md), `ALTER SEQUENCE` kept the counter. So whatever the
transaction did under its own options outlived it. [A second fix](rolled_back_alter_sequence_moves_counter.md) covered only two such
effects.

**Fix.** Every change replaces the counter again, as in PostgreSQL. A `nextval` of that transaction also moves the old counter past its
value, if the old options could still return it.

**Test.** `transactions/rolled_back_widening_exhausts_sequence`, and the cases of both earlier fixes.

**Cost.** One test of an empty vector in `nextval`. Not timed.
