# A transaction that spanned a promotion read stale rows after the deposition

**Found by** an independent, model-run test of the replicas.

**Symptom.** A READ COMMITTED transaction began on a replica, which was promoted, paused and replaced. It then returned an old value, with `pg_is_in_recovery()` false.

**Cause.** Whether a read needs a leadership round depended on the role at `Begin`.

**Fix.** It also depends on the role at each observation. Roles only advance, so a deposed server still needs the round, and fails it. The transaction stays read-only.

**Test.** `TransactionTest.ATransactionThatSpansAPromotionNeedsLeadershipFromThenOn`, which failed before.

**Cost.** After the promotion, such a transaction's reads wait for a round, as all others on the writer do.
