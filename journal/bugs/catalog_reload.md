# Every schema change reloaded the whole catalog

## Found by

An independent, model-run load test.

## How it showed

`CREATE TABLE` became slower with every table, and each idle session kept the copy of the catalog that it had last used,
outside every memory limit.

## Cause

The catalog was one immutable object for each version, decoded by a scan of the whole catalog tree, several times in
each schema change.

## Fix

A statement reads and decodes only its own relation's entry. Sessions share the entries of the newest version, and each
keeps at most 1,024 that it has used. Only the system views and `DROP INDEX`, whose entry does not name its table, still
read everything, and no idle session keeps that.

With 3,000 tables, the first and last 300 `CREATE TABLE` statements took 3.8 and 2.5 ms each, dropping 1,000 tables took
0.07 s, and 100 idle sessions at different versions added 9 MiB.

## Test

`tests/unit/sql/catalog_test.cc`. `StatementsDecodeOnlyTheirOwnTable` failed before the fix.

## Cost

Each statement looks its table's name up in a hash table. A server's first use of a table after a schema change reads a
catalog page, from storage if that is not cached.
