# A large COPY waited for readers, and blocked all reads of its table

**Found by** an independent, model-run test of clients.

**Symptom.** A `COPY` that rebuilt its table waited for every transaction that had read it, and later reads queued behind it.

**Cause.** Dropping the old trees took the table's exclusive lock.

**Fix.** The rebuild keeps the row layout, and replaces the trees under the lock that excludes only writers. The writer remembers which
tree replaced which (`TreeReplacements`). A reader of either gets the one that its snapshot has, and an exclusive lock on the new tree
first locks the old ones, so a reader's lock keeps its effect.

Only dropping the trees under the weaker lock would have failed pg_dump, and foreign key checks that had waited, with 40001. Swapping
the roots under the same tree ids was rejected, because other sessions' leaf hints would point into the old tree.

**Test.** `tests/cases/clients/large_copy_blocks_readers.py`; two tests of `LargeBuildTest`.

**Cost.** The rebuild no longer removes the fields of dropped columns. A REPEATABLE READ transaction that has read the table, and
writes it after such a `COPY`, gets 40001 where the `COPY` used to wait. While the table has an unfinished `CREATE INDEX CONCURRENTLY`,
the rebuild still takes the exclusive lock.
