# `FOR UPDATE NOWAIT` failed although no transaction kept the row locked

**Found by** an independent, model-run comparison with PostgreSQL 15.

**Symptom.** While other sessions repeated `INSERT ... ON CONFLICT DO NOTHING` for an existing key, `NOWAIT` got 55P03 within about 200 attempts.

**Cause.** That statement, and a write by primary key whose filter does not match, lock the row to examine it and then release it.

**Fix.** They mark that lock as provisional. `NOWAIT` polls while the holder is provisional, for at most 2 s, and fails at once on any other holder.
The original script then made 10,753 attempts without an error.

Not covered: the lock that a pipeline reserves ahead of its statement, and a row that a scan locks and then rejects, which PostgreSQL keeps
locked too.

**Test.** `NoWaitTest.FailsOnlyIfTheStatementThatExaminesTheRowKeepsIt` failed without the fix.

**Cost.** Three stores for each such row. `NOWAIT` can wait for the holder's page read.
