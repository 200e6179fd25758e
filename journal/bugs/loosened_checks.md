# Loosened checks and unreliable tests

**Found by** an independent, model-run review of the tests, and by CI at a load average of 200 to 300. Paths are under `tests/`.

## Loosened checks

| Check | It tolerated | It now requires |
|---|---|---|
| `simulation/cluster/workload.cc` | Nine SQLSTATEs whatever the faults, and 54000 by a bound that omitted pages | [A cause for each error](#errors-in-the-simulator) |
| `simulation/cluster/faults/episodes.cc` | A site declared lost while there was a writer | That there is no writer |
| `CopyMovesOffUnreachableNodeAndBack` | No rebalancing; later, a copy that was a voter only for a time | The original assertion, with rebalancing. It holds since [rebalancing skips a vacated node](rebalancing_undoes_copy_replace.md) |
| `test_data_ten_times_larger_than_cache` | One load connection | Both one and eight. The limit of 120 MiB was set when the loader had one, and that case keeps it (110 MiB seen). Eight have the same limit, as an expected failure. Capping `total_transaction_memory` at 32 MiB did not help: they then took 136 and 166 MiB. What holds that memory was not traced |
| `integration/test_old_disks.py` | Refused writes for 180 s | That no update is refused. The test had paused two nodes while two were down, so a refusal was right. It now takes the snapshots first |
| `test_failed_first_starts_can_be_repeated` | One order of failures, fixed by a barrier | Any order, in a second test that restarts members as a service manager does. The original started them one at a time, which cannot found etcd since that takes a majority |
| `ReadsSurviveTheStallOfEachRelay` | A read of 700 ms | The same: [fixed later](#reads-behind-a-stalled-relay) |
| `fill_disk` in the promise check | An exit of the node | No exit. A run with 14 full disks had none |
| `recover_from_damage` in the promise check | No `verify` after two scenarios | A `verify` after every recovery from damage |
| `verify_volume` in the promise check | "snapshot too old" ended its retries under load | A verification that completes, and one that passes after a report of corrupted files |
| Two `SlowLinkTest` scenarios of a large commit | 900 KiB/s, at which the relayed one passed without its fix | 600 KiB/s, at which [each fails without its fix](slow_link_blocks_large_commit.md) |
| `cases/core/large_commit_fails_above_stated_bandwidth` | b8464bb deleted it, and had no test for its own change | A commit of 16 MB at 10 Mbit/s for each node. That change has a `SlowLinkTest` scenario, and slower links an expected failure |
| `cases/core/slow_source_delays_repair` | A repair of 30 s | The original 10 s. Repeating it showed [another bug](slow_source_delays_repair.md#a-new-copy-fetches-the-log-instead), so it is a known issue that shows only in a race |

A later review found these:

| Check | It tolerated | It now requires |
|---|---|---|
| The deliberate bugs `upgrade_without_pin` and `verify_on_restart` | 300 seeds detected neither, so CTest omitted them | That a scripted test detects each. Both tests existed |
| The promise check | Any result from sequences, foreign keys and concurrent index builds | No repeated value, orphan row or wrong index |
| `DurabilityChecker` | Any acknowledgement while etcd had no volume | A write quorum of the memberships that etcd last had |
| `LearnerSpaceTest` | No rebalancing, and one seed. It failed on 7 of 12, because the nodes had not yet measured their shrunken disks | Six seeds, after that measurement. Rebalancing is off in one test, whose sizes assume two copies on each node |
| `ScheduledFramesTest` | Any number of frames in the first second, and then 12 more or fewer in 20 intervals | At most one from each sender in each of the first two intervals, and then 6 more or fewer |
| The catch-up on slow disks, and the small spool | One seed | Four, as when they were expected failures |
| `KnownIssue.OverloadTimesOutEveryCommit` | A violation on some seeds | One on every seed: ten commits time out for each that is acknowledged |

Two reports could not be reproduced. `quorum/node_failure_during_catch_up_stops_writes`, whose set-up had failed once, passed four runs on a loaded machine.
An update of 20,000 rows with a small `redo_memory` was said never to complete under overload. With the lowest, 8 MiB, 51 of 51 updates of 28 MB committed within 2.7 s, beside a closed-loop
ledger on four cores, on both commit paths and through a site's failure. It was [reproduced later](large_commit_reloads_its_leaves.md), with a small cache.

## Errors in the simulator

`ErrorChecker` has a condition for each SQLSTATE. Each random seed ends with 300 ms of load on the recovered cluster, in which no
fault counts as active. At all other times, and in scripted scenarios, one does.

| SQLSTATE | Condition |
|---|---|
| 08007 | Only at the output barrier: its deadline has passed, or a fault is active and the writer is deposed |
| 57014 | The statement's deadline has passed |
| 57P03 | A fault is active, and the transaction began on a writer |
| 58030 | A fault is active |
| 72000 | A snapshot has expired during the transaction, which on the current writer must have lasted for the lowest age limit. Or an injected fault has collected a version, or a fault is active and the server is not the current writer |
| 53100 | On a writer: a disk has had under two reserves free, or a fault is active and the volume has not grown within `commit_timeout` |
| 53200 | A fault is active, and the transaction has lasted for a timeout |
| 54000 | The page limit is below the transaction's bound |
| 40P01, 25006 | Never |

Seed 5020064 of f5a186c got 54000 at a limit of 34 pages. A trace showed that the commit needed 25 new pages and 12 existing ones, all on
the paths to its keys, so the refusal was right. The old bound counted only rows. The new one counts half-full leaves for the written
and erased rows, overflow pages, two shared leaves for each group, three inner nodes, four bitmaps, and three pages for a schema change.
It is an estimate, and wider than the old bound for rows without overflow pages. Transactions on scratch trees remain exempt. Of 35,589 commits in 1,000 seeds, each that changed 15 pages or more stayed at least one page below it, and it would
have tolerated a refusal of 28.

A first version also took the time before the first fault for free of faults. Seed 13000945 then got 57P03: the volume grew onto
nodes that had not yet answered the writer, 57 ms after it had opened.

## Reads behind a stalled relay

The test allowed 1.5 s when it was written, and 700 ms later. Reads without a fault have 200 ms. A stalled relay exhausts the budget of hedges,
so a hedge waits 16 times as long. Capping that delay at 150 ms passes the 200 ms. It was not kept: the long delay is what stops a general
slowdown from multiplying the requests. A fix has to tell a silent relay from slow nodes. [A later attempt](../decisions/slow_copies.md#what-failed) broke P6. `KnownIssue.StalledRelayDelaysReads` had the limit of 200 ms, until [the fix](stalled_relay_delays_reads.md).

## Unreliable tests

| Test | Cause | Fix |
|---|---|---|
| `test_rolling_restart` | A writer that hands over accepts connections and refuses their writes, so the load returned to it and left again. With a slow etcd it lost 88 connections | The load reaches that server through a port that stops accepting once the load has connected, and abandons no slow connection. With the same slow etcd it lost exactly 16. That hid the cause, which [has since been fixed](writer_accepts_logins_during_switchover.md), and the test has its original form again |
| `test_node_signs_nothing_for_peers_that_have_given_up` | `local up --no-servers` waits only 3 s for the nodes to listen. Inferred from the code | The test waits until the node listens |
| `test_reference_ledger_passes_its_checks` | pgbench's 3 s include preparing its statements, while the warm-up of 2 s starts with the first commit | None. It failed twice, at load averages above 250. Repeating it with longer durations was tried, and a review rejected that as looser |
| `bench/test_suite.py`, `operator/node_replace_rejects_own_directory` | Their fixed ports lay in the range from which `hexad local up` picks at random for other tests. In CI, another cluster took port 21500 first | They use ports below 10000 |
| `LogSinkTest.StalledReaderBlocksNothingAndLearnsWhatWasDropped` | It read until a report of drops came last. If the sink's thread first ran late, the remaining messages fitted after that report, and the test hung. Delaying the thread reproduces it | It reads whole lines until every message is accounted for, and requires a report |
| The operator cases | Two that run together could draw the same loopback subnet. Found by reading | A case reserves its subnet with an abstract socket |
| `core/reused_address_prevents_repair`, `core/reused_address_prevents_declare_lost` | They released an ephemeral port before the node bound it. Found by reading | `reserve_port` holds it until the cluster is deleted |
| `quorum/verify_fails_when_a_copy_moves` | It needed five moves within 30 s | It verifies for 30 s, and until five copies have moved |
| `standalone/container_memory_limit` | Three nodes were silent during its load, which was rightly refused | The load repeats a `COPY` that was rolled back with 57P03 |

## A planted bug that was reported as missed

`check_mutations.sh` reported `skip_record_count` as not detected in 20,000 seeds. The simulator does detect it, in 101 of 851 seeds beyond the
fault model, but the comparison with the shadow log fails before any symptom that the patch listed. The patch now lists that message too.

## A correct refusal that the promise check rejected

In a long check, three of twelve clusters failed with 53100, each in an episode that filled a disk beside other faults. The first had 205 errors in 1.6 s. One node's disk had been filled while site c was cut off, so three copies
could take writes, and the manual prescribes that refusal. The check knew no cause for 53100. It now accepts that error only while a disk is full and for 5 s
more, only if the message names that node, and only if the episode has another fault that can remove copies. An independent, model-run review asked for the
short interval and the last condition. That fault need not be active at the same moment, so the check can miss a wrong refusal in such an episode.

## Set-ups that distributors bypassed

Several scripted tests kept a commit from data copies by blocking only the writer's links to them. Once subscriptions started right after a promotion, the log nodes
delivered those chunks. The tests still passed, and five deliberate bugs went undetected. The set-ups now block the log nodes' links too, and discard what those connections hold.
