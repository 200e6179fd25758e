# A commit under an exclusive table lock was invisible to the next lock holder

## Found by

An independent, model-run test of the whole cluster.

## How it showed

A ran `CREATE INDEX IF NOT EXISTS` for an existing index, locked a row and inserted into another table. B waited for
that row, and then did not see the insertion.

## Cause

Locks are released before their commit is durable, and a snapshot is the durable LSN unless the session has observed a
later one. Under an exclusive table lock A took no row lock, which would have carried its LSN. Its commit changed no
schema, so the schema LSN did not carry it either.

## Fix

Releasing an exclusive tree lock records the holder's observed LSN in one of 256 slots. Every later statement that writes
or locks rows of the tree observes that slot when it is executed, whether or not it waited. The first version observed it
with the lock, which caused [bugs/prepare_hangs_without_write_quorum.md](prepare_hangs_without_write_quorum.md).

## Test

`tests/unit/engine/locks/lock_visibility_test.cc`: `WriterSeesTheCommitOfAnExclusiveTreeLockHolder`, which failed before
the fix.

## Cost

Each write reads one more cache line, which only exclusive locks write.
