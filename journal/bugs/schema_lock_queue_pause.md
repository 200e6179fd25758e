# A queue for a table lock paused all commits

## Found by

An independent, model-run load test.

## How it showed

Thousands of readers that queued behind two `TRUNCATE` statements, or many `CREATE INDEX IF NOT EXISTS`, stopped commits
on an unrelated table for up to 35 s.

## Cause

Each waiter's deadlock search visited every earlier waiter, and listed the whole queue again for each. That is cubic in
total, under mutexes that block session threads. Each exclusive waiter also searched all sessions for holders, and each
release woke every index build.

## Fix

A tree has a `TreeLockQueue` while an exclusive lock is held or requested. It keeps holders and requests in ordered sets
for each mode, and a release hands the lock to exactly the requests that can have it. A waiter waits for nothing but its
queue, so the search goes straight to the holders that the queue waits for, and lists each set once. The order of grants
is unchanged, and no commit rule depends on it.

The first version missed a deadlock, which the random test found as a hang: an upgrade can go before a request whose
owner it waits for, if a third request that lay between them is then aborted. Such requests are now listed explicitly.

With 4,000 queued readers, the longest unrelated commit took 75 ms on a loaded machine.

## Test

`tests/unit/engine/locks/tree_lock_test.cc`. Before the fix, its 600 waiters had 112,650 edges in the wait graph.

## Cost

`blocking_pid` of a table lock's waiter now prefers a holder to an earlier waiter. The uncontended path is unchanged.
