# Concurrent catalog queries took memory outside every quota

**Found by** an independent, model-run test of limits.

**Symptom.** 100 queries on `pg_attribute` for one of 500 tables grew the writer from 57 to 2,141 MiB.

**Cause.** A scan built all rows of a system table, about 1 KiB each, before it filtered them, and charged no quota. Each session could
also decode its own copy of the catalog.

**Fix.** Rows are generated one at a time. Those that the filter's comparisons reject are dropped, and the others are kept encoded in
charged memory. Sessions load the whole catalog one at a time and share it, and each version is charged to `total_work_memory` by an
estimate.

**Test.** `tests/cases/limits/catalog_queries_exceed_total_work_memory.py`: the writer grows from 53 to 55 MiB, and no query is
refused.

**Cost.** A catalog that exceeds `total_work_memory` cannot be listed (53200). A query for one table still generates the rows of all.
Not timed.
