# No limit counts the tree and plan of a running unnamed statement

**Found by** earlier model-run checks, and listed in the README without a test.

**Symptom.** Eleven waiting UPDATEs with 50,000 list items each grew the server by 285 MiB, with a `total_work_memory` of 64 MiB.

**Cause.** Only named statements and portals were charged.

**Fix.** A session charges its unnamed statement's tree before planning, which may wait for a table lock, and its plan afterwards, also when
either is rebuilt. The charge [ends with the statement](unnamed_charge_outlives_statement.md). A large named statement's tree is likewise charged
before planning. `work_memory` would refuse large INSERTs, so the quota is a separate one of `total_work_memory` bytes, and one statement is
charged at most all of it. The parser still allocates before the size is known, for one statement on each thread.

**Test.** The script of this name, which failed before.

**Cost.** Concurrent statements of over 4 MiB each, about 10,000 values, get 53200 once they fill the quota.
