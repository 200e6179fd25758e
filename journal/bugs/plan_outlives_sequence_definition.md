# A query that read a sequence as a table could use its freed definition

**Found by** an independent, model-run review of what a shared plan refers to. The bug is as old as sequences, which no release has had.

**Cause.** A plan owned the catalog parts of its tables, and the part that was resolved last. In `SELECT ... FROM a_sequence, a_table`, only the caches
owned the sequence's. Any schema change empties those, also while a portal is suspended or a statement waits. The test read another sequence's value.

**Fix.** The plan also owns the parts of its sequences.

**Test.** `SequenceTest.PortalKeepsTheDefinitionsOfItsSequences`.
