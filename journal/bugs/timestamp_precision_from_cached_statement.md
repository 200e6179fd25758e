# A shared parse tree kept another query's timestamp precision

**Found by** an independent, model-run test of the SQL layer.

**How it showed.** After `SELECT CURRENT_TIMESTAMP(0)`, `SELECT CURRENT_TIMESTAMP(6)` on the same connection had no fraction.

**Cause.** Queries that differ only in literals share a tree, on the assumption that every literal is a constant node. The grammar
consumes some: these precisions, `float(p)` and array bounds.

**Fix.** Before a tree is cached, a walk over all its messages checks that each literal has exactly one constant node. A list of the
known productions would have been shorter, but would rest on the same kind of assumption. Also, a cached `timestamp(3)` let
`timestamp(3000000000)` pass, which the grammar refuses; the binder now refuses it too.

**Test.** `ParserTest.OnlyTreesWithAConstantForEachLiteralAreShared`, and pairs of queries in `sql_edge_cases.sql`. Both failed without the fix.

**Cost.** One walk of each tree that is cached. A query with such a precision is parsed each time that it is sent as text.
