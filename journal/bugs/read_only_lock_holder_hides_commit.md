# A lock's next holder missed a commit that the previous holder had read

## Found by

An independent, model-run test of the whole cluster.

## How it showed

B held row 2, waited for row 1, saw the commit of its holder, and ended without writing. C then got row 2, and did not
see that commit.

## Cause

Only a commit with an LSN was recorded in its row locks. B had read an undurable commit, and passed nothing on, so C's
snapshot was the older, durable LSN.

## Fix

Locks that are released without a commit, also by `ROLLBACK` and `ROLLBACK TO`, record the session's observed LSN if
that is not yet durable.

## Test

`tests/unit/engine/locks/lock_visibility_test.cc`: `NextHolderSeesWhatAHolderWithoutACommitHasSeen`, which failed before
the fix.

## Cost

The next holder's reply may wait for that commit to become durable. Commits with writes do nothing more.
