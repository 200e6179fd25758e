# DELETE skipped a row whose unique key another row had taken

## Found by

An independent, model-run test of the SQL layer.

## How it showed

`DELETE ... WHERE rank IN (10, 20, 30, 40)` waited for a transaction that moved row 2 from 20 to 30 and row 1 from 10 to
20. It deleted only row 1.

## Cause

Lookups and new cursors saw the running statement's own writes. Deleting the latest version of row 1 erased index entry
20, which hid the snapshot's entry for row 2.

## Fix

Every data statement calls `Transaction::HideLaterWrites` before it reads, so its scan sees only earlier statements'
writes. That also covers an `IN` list on the first column of a composite index. A range `DELETE` still streams.

## Test

`tests/integration/test_sql_portals.py`: `test_write_skips_no_row_whose_unique_key_has_moved` and
`test_delete_by_a_prefix_of_a_unique_key_skips_no_row`. Both forms of `IN` fail on 0.2.0.

## Cost

One virtual call for each statement.
