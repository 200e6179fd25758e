# A nested query overflowed the session's stack

**Found by** an independent, model-run test of the SQL layer.

**How it showed.** 220 levels of `(SELECT true OR true AND ` from a read-only user ended any server with SIGSEGV.

**Cause.** libpg_query and protobuf-c recurse without a check, and the lexical estimate that protects them does not count the nodes of
flat lists. One counted level was ten nested messages, on a stack of 2 MiB. Reading the grammar for the same kind gave two more:
`BEGIN ATOMIC` nests across semicolons and was not counted at all, and `SET (a, b) = (...)` repeats its right side for each column, so
that nesting it doubles the tree with each level.

**Fix.**
- The library runs on a separate stack of 64 MiB, about ten times what 400 counted levels need. It never suspends, so each thread
  needs one. A larger session stack would have let every connection keep its touched pages.
- `ATOMIC` counts as a level, and an assignment to a list of columns, which is not supported, gets its 0A000 before it is parsed.
- The binder counts the real depth of an expression, and refuses more than 400 levels with 54001. That bounds all later passes.

**Test.** `ParserTest.DeepestAcceptedQueryOfEachProductionFitsTheStack` finds and runs the deepest accepted query of 34 recursive
productions, with and without OR, AND and NOT before the nested part. It ended with SIGSEGV without the fix.

**Cost.** 64 MiB of address space for each session thread, resident only as far as it was used. An expression with more than 400
levels of which some are AND or OR, which the manual has always excluded, is now refused.
