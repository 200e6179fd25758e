# A catalog with ids, and changes that rewrite no rows

**Problem.** The catalog was keyed by name, and had no table or column ids. A row had no column count, so a short row was corruption.
`ADD COLUMN` is the commonest statement in payment systems' migrations, and a rewrite of a large ledger takes hours.

Only the chosen designs were built. The others were rejected by reasoning, without measurements.

## Rows

| Option | Cost |
|---|---|
| A schema version or a column count in each row | A byte in each row on six copies, and old rows would need another marker |
| **Fields in order of column id; a row may end early; a dropped column keeps a NULL field** | None for a table that never changed. Rows of format versions 1 and 2 are already in this form |

`Table::last_required_column_id` says where a row may end, so a truncated row of an unchanged table is still reported as corrupt.
`Table::columns` omits dropped columns, unlike `pg_attribute`. Only `RowCodec` knows them, so no other code can forget to skip one.
The price is that `DROP COLUMN` renumbers the positions in the table's indexes and expressions.

All integers share one encoding, so `integer` to `bigint`, which PostgreSQL rewrites, changes only the catalog.

## Keys and OIDs

A relation in schema `public` keeps its bare name as its key, so nothing is migrated. Other keys contain a zero byte, which no name has.

An OID counter in the catalog would stay locked until each schema change commits, and so serialize them. An OID is instead derived from
the engine's unique ids, modulo a prime near 2^29. An old table's OID is derived in the same way from its tree's id, on every server alike.
After 2^29 unique ids, OIDs repeat. Sequences and types are stored under their OIDs, so those are checked. A table's is only shown in the
system catalogs, and two tables then share one with a probability of 2^-29.

A plan is checked against its table's entry, as before. One that names a type or a sequence, or whose table a new one could hide in the search
path, is planned again after any schema change. That is simpler than a list of dependencies, and such changes are rare.

## Values

- **An enum value is a sort key**, a short string between those of its neighbors. Comparisons and indexes need no catalog. Spaced integers
  run out after about 32 insertions at one point, and storing the label would make `RENAME VALUE` a rewrite.
- **A jsonb is its normalized text.** Output is a copy, and one reader serves `json` too. An operator scans the value, where PostgreSQL's
  binary form searches it; for the metadata of a payment, under 1 kB, that was judged the smaller cost. Boost.JSON's event parser does not
  give the source text of a value, which `json`'s operators must return, so the parser is the project's own, and is fuzzed.
- **Intervals, jsonb and arrays have keys that only order them**, because equal values can differ, as `1 day` and `24 hours` do.
