# Stored values depended on the state of the cache

**Found by** an independent, model-run test of queries against PostgreSQL 15.

**Symptom.** After a cache miss, `INSERT ... SELECT nextval(...)` with a default of `currval(...)` stored other rows' numbers. A join under
`LIMIT` failed on rows that it would not have read.

**Cause.** `BatchReader` evaluated 64 or more source rows ahead, whatever they did.

**Fix.** `Node::Prepare` computes `has_side_effects` through expressions, subqueries and CTEs, and `BatchReader` never reads ahead of such a
node. `random`, `gen_random_uuid` and the row locks of a writing statement are exempt. An error that a row causes is deferred until that row
is reached. Subquery results, hash tables and CTEs therefore discard or remember a failed computation.

The report proposed to stop only if a later step is volatile too. That would let a failed `INSERT` consume a cache-dependent number of
sequence values. The first version crashed on a subquery of an unread CTE, whose CTEs have no plan; the random queries found that.

**Test.** `tests/cases/queries/read_ahead_reorders_side_effects.py`, and `QueryTest.ReadingAheadChangesNoResult`.

**Cost.** With a cold cache, an `INSERT` or a join whose source calls `nextval` or a similar function loads its pages row by row. A column's
default is not affected. Not timed.
