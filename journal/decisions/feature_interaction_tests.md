# Differential tests of features in combination

## Problem

The random differential tests passed every bug of c19c3e76 that lost data in SQL. Each needed two features: a write in `WITH` and a
portal, a snapshot and a schema change, a referential action and a concurrent update. Each generator varied only one.

## Design

- `test_sql_paths.py` replays the scripts of four generators by seven paths. PostgreSQL gets the same messages, so parameter types and the
  tags of suspended portals need no model. With deferred locks it compares whole transactions, as an error may come late. The cold
  variant evicts the cache before each transaction, and first proves by `page_reads_total` that its eviction works.
- `test_sql_migrations.py` runs three sessions in lockstep, with one waiter at a time. A blocker commits only if both servers wait for it.
  Deferred keys are checked before `COMMIT`, so the servers never commit different transactions.
- `database_checks.py` restores the dump on PostgreSQL, which is thus an independent checker of every validated constraint.

## What they detect on c19c3e76

With the default seeds, 8 of 12 schedules and 2 of 30 path tests fail. The first bug hides the others, so the lower rows come from runs
whose generator lacked the features of the rows above. Failures were classified by their statement and results.

| Kind | Failing seeds |
|---|---|
| A write in `WITH` skips foreign keys | 3 of the 12 default seeds; the separate-packet and cold path tests |
| Catalog listings ignore the snapshot (the cause of the wrong dump) | 3 of the 12; 12 of 40 without `WITH` |
| A referential action hides a REPEATABLE READ conflict | 2 of the 12; about 7 of 40 without `WITH` |
| A rewritten and renamed table reads as empty | 10 of 100 without `WITH`, listings and actions |
| A later `NOT NULL` is applied to an older snapshot | 1 of those 100 |

Not detected, and left to their fixed cases: races inside one statement (a newer index in a plan, `VALIDATE` beside a moved row), the
recheck of `LATERAL` after a wait, held cursors, OID reuse, and the bugs of single expressions. A missing wait between `FOR UPDATE` and a
new reference is an error for the test, but no failure of the final generator was traced to it.

## Wrong guesses

- Uniform choices of tables and reads found the referential action's bug in 4 of 100 seeds, and listings in 6. Deleting the parent of the
  row that was last written, and running all reads after a concurrent commit, raised that about fivefold.
- `ORDER BY` with `LIMIT` does not read an index on an expression, so the index check also uses ranges.

## What they found in the fixed code

One [bug](../bugs/rolled_back_change_lists_latest_schema.md), and four differences that the manual now lists. In each, PostgreSQL waits or
refuses where Hexad needs not: dropping a foreign key locks the referenced table; a second update of a row checks its references again;
a moved row stays locked; and `ALTER TABLE` refuses pending checks. `test_schema_change_keeps_deferred_checks` shows that Hexad still runs those.

The longer runs ended without a difference: 152 schedules on 6f9fa501, and 8 seeds of every generator and path shortly before it.

## Limits

The conditions for permitted differences come from what a statement may do, not from the rows that it changed, so they accept some
40001 and some missing waits that the manual does not. A wait that only Hexad has is not judged here.
