# Successful pipelined INSERTs used two sequence values each

**Found by** an independent, model-run test of the engine.

**Symptom.** Three pipelines gave the keys 3, 4, 7, 8, 11 and 12.

**Cause.** A later statement that wrote no row made the deferred statements run again, and they drew new values.

**Fix.** `SequenceDrawLog` records the values of deferred statements, and their repetition takes them in the same order.

**Test.** `tests/cases/engine/pipelined_insert_skips_sequence_values.py`.

**Cost.** One append to a reused vector for each deferred `nextval`; not timed.
