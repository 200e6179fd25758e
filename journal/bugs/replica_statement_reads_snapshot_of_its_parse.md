# A replica ran a statement at the snapshot of its earlier Parse

**Found by** an independent, model-run test of [another fix](replica_query_fails_during_migration.md).

**Symptom.** After `ADD COLUMN`, Bind and Execute returned older rows than another session had already read on that replica.

**Cause.** The snapshot of planning was retained until the next statement, however long the client paused.

**Fix.** Reading more input releases it. So it serves only a Bind that had arrived before the planning. A later one gets "cached plan must not
change result type", as any prepared statement does.

**Test.** `tests/cases/reports/replica_statement_reads_snapshot_of_its_parse.py`.

**Cost.** One virtual call for each read from a client. Not timed.
