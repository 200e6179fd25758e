# Testing the whole fault model

## Problem

100,000 seeds and 130 minutes of the promise check passed on release 0.1.0, and directed tests then lost acknowledged
commits within minutes. The random faults had the design's assumption built in: one old disk at a time, because "I6 covers
one undetected rollback". A test whose fault model is derived from the mechanism cannot find that the mechanism is too
weak. The new faults were written from the stated fault model, before the code that meets it.

## What the wider model finds on 0.1.0

Seeds 1 to 1,000, before any fix, and without the I/O errors, which the simulated disk did not have yet.

| Faults | Seeds that fail | Of those |
|---|---|---|
| The old ones | 0 of 1,000 | |
| The whole fault model | 118 of 1,000 | 44 with a lost, stale or torn result; 68 in which a node refuses an intact directory; 6 without progress |
| Beyond the fault model | 31 of 500 | All open with a torn transaction or a gap |

## Choices

| Question | Options | Choice |
|---|---|---|
| Budget | Fixed victims; by copy; by node | By node. Fixed victims never let a fault follow the verification of another. By copy allows more, but the controller may later put any faulty nodes into one segment, which the injector cannot prevent |
| When a fault ends | After a delay; when the node says so | When its copies are reported verified or have left, the volume is open, and no membership is joint. A wrong report frees the budget early, so that defect shows as lost data |
| Reaching the worst case | Independent faults; one fault that builds it | Both. The directed fault leaves an acknowledged commit on stopped copies alone, with no writer, in 30% of the seeds |
| Checking verification | Compare a verified copy's SCL with the acknowledged commits; only what clients see | Clients only. The comparison would repeat the design's rules on markers in the test |
| Any number of empty directories | Within the overlapping faults; alone | Alone, and only so many that no segment has a read quorum. Otherwise repair moves copies onto the temporary directories, and putting the real ones back is itself a loss |
| An older etcd | Any backup; one that most nodes are ahead of | The second. A backup that lacks nothing may rightly be continued, and the former etcd is then the old one |

The cost per seed stayed about the same: 0.12 s of CPU before, and 0.13 s with the new faults on the same code. With the
fixes it is 0.15 to 0.19 s, at a load average of 60 to 120.

## Deliberate bugs

The first failing seed, which changes with the build. The old merge rule (`verify_by_peers`) gives a stale read in seed 120,
and a restart that verifies an old disk (`verify_on_restart`) in seed 76. Counting an empty disk took 872 seeds with the old
faults, and takes 10. The hardest is a read released by a round that began before the request: 3,128.

## The promise check

The same faults on real processes found one defect. When a site's three etcd members rejoined in turn, the last asked a
member that was still replaying its log for the member list. Its etcd exited with "member count is unequal", and the member
stayed down.

`hexad verify` under load took two to three minutes on two contended cores. The two new scenarios run it all the same, as does
every episode that destroys data.

## The models

The segment model takes its quorums from `QuorumRule`, and one test compares that with the definition for all 4^10 replies of
ten voters. A full search of a recovery in a larger layout did not end: even without faults, a replacement has 13.6
million states. Collecting each attempt's replies in one step was not enough (over 6 GB after six minutes). With the first writer
crashed by the claim and at most two rollbacks before it, ten voters take 5.2 million states and 24 s, and a
replacement 24 million and 158 s. Neither has a violation. The unbounded case has
random walks: 300,000 of 50 steps in each of five layouts found nothing, and 4,000 suffice to find a weakened rule.

Two results bear on the design:

- Comparing etcd revisions does not detect a backup. It goes on counting, and passes the stored revision after a few lease
  renewals. The history of terms does detect it.
- A start on an empty directory uses up a fault even if the real directory is intact. One old disk and three nodes with a
  missing mount lose a commit, because three lost copies make the other three a read quorum.

## Wrong guesses

- Stopping the writer's clock was not enough to get a stale read: 1 seed in 10,000 did, with lease reads. The woken writer
  heard of its successor before a client read. It now often wakes cut off, into a burst of reads, and 1 of about 75 seeds with
  lease reads then failed.
- After many empty directories had been put back, the budget took the nodes for healthy at once. One that has not started
  again is still registered with its temporary directory, and so is lost. Two seeds in the first 8,000 exceeded the model that way.
  Waiting for those nodes was not enough, as a new segment could be placed on such a directory meanwhile. The budget now
  counts every voter that is not on its node's registered disk.

## A refusal that was right

Seed 2160592 got 54000 at the limit of 34 pages. The first guess was that the engine counts pages twice, or parents that do not
change. A trace of the attempt showed 37 latched pages before the format page: 9 existing nodes, 24 new pages and 4 bitmaps. The
transaction had written 153 KiB of rows, which the workload's author had thought impossible. So the test was wrong. It now
accepts that error only from a transaction whose [bound on pages](../bugs/loosened_checks.md#errors-in-the-simulator) exceeds the limit.

## Failures that a test accepted at first

Each of these failed a test, and the test was changed. Those changes are reverted, and each fix has a deterministic test.

| Failure | Cause | Fix |
|---|---|---|
| A load takes the backlog to 36 MB with a `redo_memory` of 8 MiB | A new writer held the minimum read point for 3 s, for the replicas of its predecessor, even on a new volume | No wait on an empty volume. The peak was then 7.9 to 10.4 MB in four runs |
| `hexad local pause` is undone when a pending `hexad local start` exits | The exit orphans the process group, and the kernel sends SIGHUP and SIGCONT to a stopped one | Processes are spawned through an intermediate process, which orphans the group at once |
| A clock jump above 30 s ends a page read in flight with 58030 | One deadline covered the read | Two attempts of 15 s. One that ends more than 15 s late does not count. The wait for a free frame counts its polls |
| A live node that `hexad node replace` removes logs a critical refusal | It restarted in order to be refused, and systemd would repeat that every 2 s | It exits with status 0 |

The first guess for the backlog, that eight parallel `COPY` streams pass admission together, was wrong. One stream also
reached 36.7 MB, all of it held by the read point, with 8.4 MB in memory. The slower load only moved the test's first
sample past the 3 s. On a writer older than that, eight streams peaked at 11.6 MB before the fix. Held redo still never
slows the writer, so the backlog can exceed `redo_memory` behind an old snapshot, and for 3 s after a failover. Making writes
wait for it would lengthen every failover, to save only WAL space.

`ReadPage` also gave up one retry delay before its deadline, so a statement timeout during a storage outage was usually
reported as 58030. It now returns at the deadline.

`EtcdClientTest.FailsOverPastPausedAndDeadMembers` failed once at a load average of 150: its unconditional write timed out.
SIGSTOP goes to one thread, and the others run until that one is scheduled. With its main thread starved, etcd answered 4 of
20 writes sent after `kill` had returned, and none of 20 after `waitpid`. A member that answers becomes the trusted one, and
gets the write that is sent only once. The test, and `hexad local pause`, now wait until the process has stopped. The
failure itself did not recur in three attempts, so this cause is inferred.
