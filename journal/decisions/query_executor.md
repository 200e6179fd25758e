# Joins, grouping and subqueries beside the single-table plans

**Problem.** A statement could name one table. Reports and ORMs need joins, subqueries, grouping and windows, and the ledger's statements
must not pay for them.

Only the chosen designs were built. The others were rejected by reasoning, without measurements.

## Two paths

A statement that the single-table plans can run still uses them, with their shared rounds of reads. Any other goes through `binder/`, which
resolves names, `optimizer/`, which builds a tree of nodes, and `executor/`. Both paths use the same expressions, access paths and
`TableWriter`, so index choice, constraints and row locks exist once.

These are instructions for each ledger statement, from one run of `statement_benchmark` under Cachegrind, less its setup. The later
figures include the new catalog and foreign keys. The simple queries' increase is spread over binding and name resolution.
A later profile of planning had no function above 5% except the allocator, so only reusing plans would win it back.

| Statements | 9943ee9 | a9bb9c6 |
|---|---|---|
| Prepared | 4,700 | 4,700 |
| Simple queries | 25,100 | 27,900 |

## Rows

| Option | Cost |
|---|---|
| Column vectors | A second implementation of every function, and care that `CASE` and `LIMIT` evaluate nothing that PostgreSQL skips |
| A tuple that each operator passes up | A copy at each join, and columns that must be renumbered whenever the optimizer moves a condition |
| **One array of slots for the statement** | An operator that keeps a row must know which slots its readers need |

Each column and computed value has a slot, fixed by the binder. A correlated subquery, a `LATERAL` item and the inner side of a join all
read slots that something outside sets, so one mechanism serves them. Batches exist only where they save round trips: `BatchReader`
reads outer rows ahead and requests the inner side's pages together.

## Joins without statistics

| Option | Cost |
|---|---|
| `ANALYZE` and a cost model | Plans that change by themselves, and are worst just after a load |
| Always look up by index | A B-tree descent for each of ten million entries, to find one of a thousand accounts |
| **Look up, and meanwhile load a hash table** | A bounded amount of wasted loading if the table is too large |

After 256 lookups, each further one stores four rows. If the table ends, the join switches to it. If it reaches a quarter of the work memory,
it is dropped. So an indexed join never fails for memory.

## Memory, cancellation and depth

Operators allocate from `QueryMemory`, which charges the session's budget. Nothing spills, because a server has no disk of its own.
A sort or a grouping that overflows reads its input again instead: the sort once for each range of keys, which it chooses from a sample,
and the grouping once for each hash partition. The time is quadratic, so there are at most 64 parts. The optimizer allows it only if every
read gives the same rows, which excludes subqueries: a join's order changes when it switches to its hash table, and with it a `LIMIT`'s rows.
The plain `ORDER BY` of one table used to fail beyond the work memory, because the single-table plan has its own sort. Moving every such statement to the operator tree
would cost the small ones their shared rounds of reads, and planning both would double their planning. So that sort takes passes itself, with the same `KeySample`.
It samples in a scan of its own, only after an overflow: a large sort pays for one more partial scan, and a small one does not sample.
A sort of 100 rows took 20.0, 21.0 and 20.7 µs of server CPU before, and 20.3, 19.0 and 21.3 µs after (alternating runs on a busy machine).
Every loop that can produce rows without reading a page checks for cancellation. Each recursive step checks the fiber's remaining stack
(`stack_guard.h`), since a flat list of tables or `WITH` queries becomes a deep tree.

## sqlsmith

Two connections ran for 61 minutes against 09a20cf6, and sent 410,000 statements, of which about half succeeded. No process ended. One statement ran for
21 minutes despite a timeout of 1 s: `json_agg` as a window function. The JSON parser tested a value's first character with `find_first_of(...) == 0`,
which searches the whole rest of an array of numbers. Each row then took many seconds, and the deadline is checked every 64 rows after a fast start.
All eight such tests now look at one character. A build with that fix and with views then ran 334,000 statements in 45 minutes, with no crash or hang.

## Functions

`functions/registry.h` holds overloads, and resolves a call by PostgreSQL's rules for implicit casts and preferred types. A stored
expression records a function's name, not its index, so the registry can grow. Regular expressions use RE2: a backtracking matcher
could not be cancelled, or bounded in time or stack.
