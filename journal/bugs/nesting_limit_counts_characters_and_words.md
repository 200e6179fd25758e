# A chain of 66 operators exceeded the limit of 400 levels

**Found by** an independent, model-run test of the SQL layer.

**Symptom.** `coalesce(a, '') || ',' || coalesce(b, '') ...` got 54001 at 67 columns, and `n + n + ...` at 200 terms.

**Cause.** The lexical estimate that [protects the parser's stack](nested_query_overflows_stack.md) counted a level for each character of an
operator, each name and each bracketed operand.

**Fix.** An operator's second character and the word after it belong to the operator's level. A bracketed group adds a level only to its own
contents, and a name's first dot adds none. A level therefore has at most three tokens that can nest, fewer than the 14 messages that the stack is sized for.
The binder's limit on the real depth is unchanged.

The estimate still counts keywords, and a cast of a chain's operand is one of the chain's operators.

**Test.** `ParserTest.ChainCountsOneLevelForEachOperator` failed without the fix. `ParserTest.EveryKindOfNestingIsRefusedBeforeTheStackOverflows`
runs the deepest accepted query of 11 more patterns. The original script has this name in `tests/cases`.

**Cost.** None.
