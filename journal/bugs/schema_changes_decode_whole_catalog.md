# Common schema changes decoded the whole catalog

**Found by** an independent, model-run test of limits.

**Symptom.** `ADD FOREIGN KEY`, `DROP INDEX` and `DROP TABLE` grew with the number of unrelated tables, so restores and cascades were
quadratic.

**Cause.** An entry names what it refers to, but not what refers to it. Each such lookup decoded every entry, and nothing was cached
after a transaction's first change.

**Fix.** `ReferenceIndex`, in the writer's memory, maps OIDs and names to the objects that have or refer to them. It has no versions,
because it holds a superset: a transaction adds its entries when it writes them, and old ones leave only after the commit. Callers
check each candidate against its entry. One scan fills it at its first use. Storing reverse references was rejected, as it needs a
migration and makes unrelated changes lock one entry. Copying a whole catalog for each version costs its size in each change.

Medians of 20 in one transaction, in ms, with one run of each build on a loaded machine:

| | Before, 300 tables | Before, 3,000 | After, 300 | After, 3,000 |
|---|---|---|---|---|
| `ADD FOREIGN KEY` | 4.9 | 35 | 1.3 | 1.2 |
| `DROP INDEX` | 6.5 | 62 | 1.4 | 1.2 |
| `DROP COLUMN`, with a view elsewhere | 4.3 | 32 | 1.5 | 1.3 |
| `DROP TABLE` | 9.1 | 105 | 1.2 | 2.1 |
| `DROP SCHEMA CASCADE` of them all, once | 570 | over 30,000 | 20 | 790 |

The last row still grows faster than the number of dropped tables, because a transaction searches its tree locks linearly. `DROP ROLE`
and `SET CONSTRAINTS` with names still read the whole catalog, which sessions share.

**Test.** `tests/cases/limits/schema_changes_decode_whole_catalog.py`; `tests/unit/sql/reference_index_test.cc`, with random changes,
rollbacks and failovers.

**Cost.** By estimate 1 to 2 KiB of the writer's memory for each table, outside the quotas. No change of the format.
