# An undurable schema change held the reads of every table

**Cause.** Each statement on the writer observed the newest schema change, so its output waited until that was durable. Without a quorum, one
`TRUNCATE` stopped all reads.

**Fix.** Reading a catalog entry compares its durable and its latest value, and only a difference makes its users observe the change. The pages
of the catalog and the directory hold many tables' entries, so they no longer count as pages that a reader has seen.

**Tests.** `tests/cases/clients/undurable_schema_change_blocks_all_reads.py`, which failed before, and
`LiveSchemaTest.UndurableChangeHoldsOnlyTheReadsOfItsOwnTable`.
