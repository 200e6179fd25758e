# Under REPEATABLE READ, a deposed writer ended a pool's reset query with 08007

**Found by** an independent, model-run test of the clients.

**Symptom.** With that default isolation level, a statement that uses no table got FATAL 08007 after a switchover.

**Cause.** Each such statement took the transaction's snapshot, which needs a proof of leadership.

**Fix.** A deposed writer takes it only when a statement reads, so every read still needs the proof. A statement that is running at the
deposition can still get 08007.

**Test.** `DeposedWriter.CompletesAResetQueryUnderRepeatableReadButNoRead`, which failed before.

**Cost.** None.
