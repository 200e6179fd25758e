# An old session's process id named another session after a failover

**Found by** an independent, model-run test of the clients, as a lead from reading.

**Symptom.** The manual's `pg_terminate_backend` of the old session, sent to a new writer, ended an unrelated one.

**Cause.** Every server numbered its sessions from 1.

**Fix.** The first id is random, below 2^30.

**Test.** The script of this name, which failed before.

**Cost.** Process ids have up to ten digits.
