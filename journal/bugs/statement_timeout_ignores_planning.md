# statement_timeout did not count parsing and planning

**Found by** an independent, model-run test of the clients.

**Symptom.** With a timeout of 100 ms, an UPDATE with 450,000 IN items committed after about 1 s.

**Cause.** Execute restarted the deadline, less only the waits for table locks.

**Fix.** Parsing and planning count too, and a data statement that has used up its timeout fails before it executes. Parsing itself is still
not interrupted.

**Test.** The script of this name, which failed before.

**Cost.** Four clock reads for each unprepared statement that has a timeout.
