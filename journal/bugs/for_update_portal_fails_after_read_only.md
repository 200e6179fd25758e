# A FOR UPDATE portal failed after SET TRANSACTION READ ONLY

## Found by

An independent, model-run test of the portal and lock fixes.

## How it showed

The next fetch failed with 25006. PostgreSQL and 0.2.0 return the remaining rows.

## Cause

Since portals restore their read view, each fetch began a statement, which repeated the check of the transaction's mode.

## Fix

A fetch checks only that the volume accepts writes.

## Test

`locking_portal_continues_in_read_only_mode` in `tests/integration/test_sql_portals.py`, which failed before the fix.

## Cost

None.
