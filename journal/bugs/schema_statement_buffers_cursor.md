# A schema change read every open portal into memory

## Found by

An independent, model-run test of the clients.

## How it showed

With a portal open on a large table, `TRUNCATE` of another table failed with 53200.

## Cause

Every schema change first buffered all suspended portals, in case it dropped their trees.

## Fix

Portals are no longer buffered: see [bugs/for_update_cursor_loses_locks.md](for_update_cursor_loses_locks.md).

## Test

`tests/integration/test_sql_portals.py`: `schema_change_in_savepoint_keeps_outer_portal` shows that no row is read
early, and fails on 0.2.0.

## Cost

None beyond that fix.
