# Tests on a machine that is slower than ours

A run that passed here (pytest 814 s, 18 workers) failed on a slower machine (988 s). A PostgreSQL standby did not start
in 60 s, and `quorum/snapshot_blocks_urgent_repair` took 6 s to load 16 MiB. [The earlier schedule](test_time.md) counted
workers, not what their tests use.

## What saturates

The processes of one run were sampled every 2 s, with `/proc/pressure` and `/proc/diskstats`, on 32 cores. Other builds
began after two minutes, so the sample covers only the start of the queue.

| Period | Idle cores | CPU pressure | I/O pressure | Flushes/s | Time of a write in the device |
|---|---|---|---|---|---|
| 18 workers alone | 1.2 to 2.5 | 75 to 83% | 10 to 16% | 3,500 to 4,200 | 0.4 ms |
| With compilers on the remaining cores | 0 | 72% | 73% | 80 | 0.8 ms |

- CPU saturates first. etcd and its supervisors used 53% of the tests' CPU time. Memory had no pressure.
- With the compilers, the tests got 15 cores instead of 24. The load average rose to 1,300, the flush rate fell 50-fold
  although the device stayed fast, and nine tests failed, most with a lost writer. A standby syncs each of its files in turn, which would
  explain its timeout; that was not reproduced.
- With too little CPU, clusters on a tmpfs also lost their writers. So a tmpfs alone is no fix.
- A wrong guess: that each daemon has a scheduler autogroup of its own. They stay in pytest's session, so a whole run
  gets the share of one other shell's build.
- A promise check uses 2.2 to 3.4 cores, and the six of them started together with the twelve next longest tests.

## Options

| Option | Measured | Outcome |
|---|---|---|
| Three etcd members instead of nine | An idle cluster uses 0.45 cores instead of 1.06, preallocates 370 MiB instead of 1,100, and starts in 1.7 s instead of 2.8 | Chosen for tests whose source names neither etcd nor a site as a target, so the faults that etcd sees are unchanged |
| An argument in each test for that | | Rejected: a forgotten one would silently weaken a test. The source's text errs toward nine |
| A tmpfs | Removes 120 fsyncs/s and 1.4 MB/s for each idle cluster. etcd's CPU time falls only from 0.90 to 0.77 to 0.84 cores | Chosen, except where the disk is the subject |
| A budget of cores, in the queue's order | | Chosen, at 80% of the machine. The wait for idle cores stays, for machines on which the weights are too low |
| Durations in the user's cache | A fresh machine has none, and an overloaded run records three times the usual | Replaced by a file in the repository |
| A timer slack of 1 ms for etcd | Go's monitor thread causes most wake-ups. They fall from 14,800/s to 8,000, and nine members from 0.84 cores to 0.65 | Not built: it may delay etcd's commits, which was not measured |
| Fewer linearizable reads | An idle cluster sends etcd about 150 a second, and each can cost a round of heartbeats to eight followers | Not built: they detect stalls and revocations, so their periods are promises |
| Real-time priority for the tests | No timeouts beside compilers, but nine workers used 20 cores instead of about 8 | Rejected |

## Margins of the wall-clock limits

One run each with the new layout, beside builds that occupied all cores. No limit was changed.

| Case | Measured | Limit |
|---|---|---|
| `quorum/snapshot_blocks_urgent_repair` | 2.5 s (29 s in the failed run) | 20 s |
| `quorum/silent_replica_blocks_urgent_repair` | 1.0 s | 20 s |
| `engine/commit_restarts_for_each_reused_page` | 0.6 s | 10 s |
| `quorum/node_failure_during_catch_up_stops_writes` | 0.2 s | 5 s |
| `quorum/failover_ignores_log_only_cover` | 0.3 s | 10 s |
| `core/old_snapshot_stalls_writer_reads` | 0.12 s | 5 s |
| `engine/oversized_commit_ignores_cancel` | Under 0.1 s | 3 s |
| `engine/commit_waits_for_cache_without_limit` | 0.3 s | 40 s |

The product's own timeouts have less margin than these. At load averages of 300 to 600, 16 of about 1,200 tests failed, with a lost
etcd majority, a deposed writer or an unreachable copy, and all passed at a lower load. Most have nine etcd members. The tests in
`test_storage_faults.py` that require a load without failures were five of them. So the budget matters more than any one limit.

The whole queue has not been timed on an idle machine since. From the weights, it should take about 650 s.

## Two later failures on an overloaded machine

**`test_writer_that_outlives_the_restore_leaves_the_prefix_usable`: the writer restarted.** The test stops every storage node for seconds. If etcd also stalls for 2.5 s, the writer
[steps down](../../docs/protocol.md), as it should, and cannot open the restored volume. The test passed 25 of 25 runs at load averages of 90 to 165. With two clusters confined to one
busy core, etcd lost its majority and a writer logged that reason. Pausing etcd for 3.5 s beside stopped nodes gave the same, and 1.5 s did not. The original failure's log was not kept, so
this is its likely cause. Nothing was changed: staying the writer while connections are refused would also keep one that a firewall has cut off.

**`queries/planning_of_long_key_list_ignores_timeout`** took 6.1 s of its 6 s at a load average near 200. It needs about 1.5 s of CPU time, over 70% of it in libpg_query's packing and
unpacking of the parse tree, which cannot be interrupted. Nothing was changed.
