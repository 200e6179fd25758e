# A pool's reset query reported a committed write as refused

**Found by** an independent, model-run test of the clients.

**Symptom.** With an asyncpg pool and switchovers, a loop that retries only after 57P03 paid twice: 48 duplicates in 11,155 payments.

**Cause.** A deposed writer keeps its connections for 100 ms, and `SessionTransaction::Begin` answered every transaction with 57P03.
That included `SELECT pg_advisory_unlock_all()`, which asyncpg sends on release and whose error it raises from the application's
call. An aborted page read also had the code 57P03.

**Fix.** `Begin` succeeds on a deposed writer. Writes and row locks are refused with 57P03 by `CheckWriteAvailability`, also at Parse.
A read needs proof of leadership as always, cannot get it, and ends with FATAL 08007. A statement that uses no table observes nothing and
succeeds; `pg_is_in_recovery()` and `transaction_read_only` then say that the server is not the writer. An aborted page read is 58030.

Rejected: a list of permitted reset statements. Each pool has its own, and a health check such as `SELECT 1` has the same effect.

**Tests.** `DeposedWriter.*` in tests/unit/server/commit_outcome_test.cc, which failed before. `TransactionTest.ReadsWithoutLeaseNeedLeadership`
required 57P03 from `Begin`; it now requires 57P03 for a write and 08007 for a read.

**Cost.** A read in those 100 ms loses its connection at once, and not when the process restarts. With a default isolation of REPEATABLE READ,
the reset takes a snapshot, and so gets 08007.
