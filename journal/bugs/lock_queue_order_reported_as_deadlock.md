# A wait behind a queued table lock was reported as a deadlock

## Found by

An independent, model-run test of the portal and lock fixes.

## How it showed

A had read a table and waited for B's row, `TRUNCATE` waited for A, and B's `SELECT` queued behind the `TRUNCATE` and
got 40P01. PostgreSQL lets B go first.

## Cause

The deadlock search could only fail the waiter that closed a cycle.

## Fix

The search now returns the cycle. If a member waits only behind earlier requests, it is granted its lock out of turn,
and the search is repeated. That session then runs, so the grant closes no other cycle.

Moving a request that a holder also blocks was not built: it gives other waiters new edges, and no search would check
those. That case still gets 40P01, and docs/sql.md lists it.

## Test

`CycleThroughAQueuedRequestIsBrokenByAGrantOutOfTurn` in `tests/unit/engine/locks/tree_lock_test.cc`, which failed
before the fix.

## Cost

The overtaken schema change waits for one more transaction.
