# Parse of a write hung without a write quorum

## Found by

An independent, model-run test of the portal and lock fixes.

## How it showed

After a schema statement that changed nothing had seen an undurable commit, a Parse of a write on its table got no reply
for 30 s. 0.2.0 answers, and refuses the Execute with 57P03.

## Cause

Two fixes met. Parse now takes the table's write lock, and that lock observed what the last exclusive holder had seen,
so the reply was held for that commit.

## Fix

The lock observes nothing. The execution calls `ObserveExclusiveHolders`, after it has checked that writes are accepted.

## Test

`tests/unit/sql/table_lock_test.cc`, which failed before the fix.

## Cost

None.
