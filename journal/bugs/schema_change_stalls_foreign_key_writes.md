# A schema change stopped all writes that check a foreign key

**Found by** an independent, model-run test of limits.

**Symptom.** With 2,000 tables and 100 connections, `TRUNCATE` of an unrelated table twice a second stopped all inserts, and the writer
grew to 2.2 GiB.

**Cause.** After any schema change, each session decoded and kept the whole catalog, and started again if another change came
meanwhile.

**Fix.** A session reads only the two tables of a foreign key, which it finds through [the reference
index](schema_changes_decode_whole_catalog.md). It starts again only if the referencing table itself has changed.

**Test.** `tests/cases/limits/schema_change_stalls_foreign_key_writes.py`: the inserts continue, and the writer stays at 90 MiB.

**Cost.** None while the schema is unchanged.
