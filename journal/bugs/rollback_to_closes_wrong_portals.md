# ROLLBACK TO closed the wrong portals

## Found by

An independent, model-run test of the whole cluster.

## How it showed

A portal that was bound before a savepoint and first fetched inside it was closed. An `INSERT` portal that was bound
inside it survived `ROLLBACK TO`, and its row was committed.

## Cause

A portal got its savepoint mark at the first Execute, and only suspended portals were listed.

## Fix

The mark is set at Bind, and `PortalSet` lists every portal that is not closed, in that order. An error in a block makes
the affected portals fail, and they keep their names until the rollback, so the SQLSTATEs are PostgreSQL's 25P02 and
55000.

## Test

`tests/integration/test_sql_portals.py`: the savepoint cases of `test_portal_matches_postgres`, of which four fail on
0.2.0.

## Cost

Each Bind links the portal into a list.
