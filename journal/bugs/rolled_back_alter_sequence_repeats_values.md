# A rolled-back ALTER SEQUENCE repeated values

**Found by** an independent, model-run test of 0.3.0.

**Symptom.** `nextval` returned 1 twice.

**Cause.** Every option replaced the counter, and the rollback discarded the new one.

**Fix.** The counter stays unless the statement restarts or reverses it. A reserved block holds only for the rules with which it was
reserved.

**Test.** `transactions/rolled_back_alter_sequence_repeats_values`.

**Cost.** Three comparisons in `nextval`; not timed.
