# A prepared join returned no rows when an index was created

**Found by** an independent, model-run test of the engine.

**Symptom.** While all shared plans of a statement were in use, one execution returned no rows. The plan then stayed in its group, also
after `DROP INDEX`.

**Cause.** `TryAddPlan` planned after the statement's catalog check, with the newest definitions, and compared only the tables' OIDs.

**Fix.** It discards a plan unless each table has the definition that was checked. The engine now throws 40001 for a read of a tree
that the snapshot lacks, unless the SQL layer has proved that the whole table is newer than the snapshot.

**Test.** `tests/cases/engine/added_plan_reads_index_newer_than_snapshot.py`.

**Cost.** None on the execution of an existing plan.
