# A portal saw writes that followed its Bind

## Found by

An independent, model-run test of the SQL layer.

## How it showed

A `SELECT` portal that was bound, and executed after an update, returned the new value, at both isolation levels.

## Cause

Bind only recorded the statement. The table lock, the snapshot and the view of the transaction's own writes came from
the first Execute.

## Fix

Unless the portal's Execute is the next buffered message, apart from one Describe, Bind calls `Session::OpenPortal`.
That locks the table, checks the plan, and for a `SELECT` saves the read view, or the catalog for a system view. It
reads no row and calls no function. Deferred statements take their locks first, because repeating one moves its writes
past the saved position.

Writes and `COPY` only lock their table at Bind: PostgreSQL also takes their snapshot at Execute.

## Test

`tests/integration/test_sql_portals.py`: `test_portal_has_the_snapshot_of_its_bind`, of which seven of eight variants
fail on 0.2.0.

## Cost

Each Bind looks at the headers of the next one or two messages. The writer's user time for each statement of
100-statement pgbench pipelines, in ns, four alternating runs, on a machine with a load average of 80: point reads
3,600, 3,833, 4,553 and 3,980 before, and 3,960, 3,807, 3,860 and 4,500 after; updates 7,300, 9,250, 7,500 and 4,875
before, and 7,900, 8,625, 6,400 and 6,075 after. The means differ by 1% or less, but with that noise a change of under
about 15% would not show.
