# A FOR UPDATE portal lost its locks at ROLLBACK TO

## Found by

An independent, model-run test of the SQL layer.

## How it showed

A portal had fetched one row. After `SAVEPOINT`, an `UPDATE` and `ROLLBACK TO`, it returned an old version of the next
row, unlocked, and another session's update was lost.

## Cause

A statement had only one snapshot, so any later statement first read the portal's remaining rows into memory, and locked
them. Those locks were newer than the savepoint. `ROLLBACK TO` released them and kept the rows.

## Fix

Portals are no longer buffered. A suspended portal saves an `engine::ReadView`, which is its snapshot and its position
in the write set, and restores it for each fetch. Rows are locked when they are fetched. As in PostgreSQL, a row that
the transaction has itself changed since is skipped.

Buffering before each `SAVEPOINT` was considered and not built: it locks rows that the client may never fetch, and
evaluates their select lists.

A schema change by the portal's own session needs no buffering either, since a dropped tree is freed only after the
commit. It fails with 55006 if a `FOR UPDATE` portal is open on the table, whose rows would then be locked in a tree
that nobody uses.

## Test

`tests/integration/test_sql_portals.py`: `test_portal_matches_postgres` and the random schedules, which fail on 0.2.0.

## Cost

A portal through a secondary index, with an `IN` list or with `FOR UPDATE` now keeps its snapshot while other statements
run, so it can get 72000 after `max_snapshot_age`, as other portals always could. It no longer needs up to 256 MiB. No
format or message changed.
