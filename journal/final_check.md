# Checking the promises of 0.3.0

A model that had written none of the product listed the promises of the brief and the manual, looked for the check of each, and ran the checks on
a busy machine. [Testing](../docs/testing.md#checks-of-each-feature) has the resulting table.

## What had no check under faults

| Promise | Before | Added to the promise check |
|---|---|---|
| Schema changes are transactional, and reach replicas and backups with the data | Only index builds, `TRUNCATE` and `DROP TABLE`. `ALTER TABLE` met failures only in the simulator | A column is replaced or rewritten while prepared statements update the table. One statement must see one version in a row, the column and a view, and no update may be lost |
| Views; privileges apply on every server | Healthy clusters only | The same transaction replaces a view, and grants or revokes it |
| A long snapshot stays the same | The check held one for 5 s at most | Up to 30 s, on the writer and on a replica |
| A `GROUP BY` on several threads | Healthy clusters only | Every read of the bulk table |
| Each expected failure is documented, and the reverse | Only scripts, in one direction | `test_expected_failures_are_the_documented_ones`. One line named a file instead of its test, and one had no test |

Those clients found no wrong answer.

## SQLSTATE 25000

Two earlier runs failed with `unexpected_error` for "writes are refused (SQLSTATE 57P03), after a commit". The first guess was a pipeline. But the check ends
every transaction with its own Sync, and neither history had a transaction with that code. Its only message with several commits is `CREATE INDEX CONCURRENTLY`.

The product is right. A refusal after the first step leaves an invalid index, so 57P03, which means that a retry is safe, would be false: with `IF NOT EXISTS`, the retry
succeeds and keeps that index. Adding 25000 to the expected codes was rejected, since it would hide any code behind it, for every client. Only that client now
accepts it, and judges the code that the message names. `test_concurrent_build_that_leaves_an_invalid_index_invites_no_retry` produces the case with a lock timeout.

The server also says "Do not send it again" when a failed build has removed its index. That is only cautious, and was left.

## Changed tests

| Change since 09a20cf6 | Verdict |
|---|---|
| [The fault budget](bugs/fault_budget_misses_destroyed_directory.md) | Right. In the trace, the voters on log-a0 and log-c0 name destroyed directories when site b is rolled back, which makes four faults of three allowed. The new charge ends when the node registers again, as the fault model says |
| `CollectsALongBacklogInPieces` was deleted with a refactoring | Objected, and restored |
| `RebuildTest.KeepsCommitsThatOnlyTheLogSegmentHas` stalls the data nodes' disks instead of cutting their power | As strict: they sync nothing either way, and all power fails 20 ms later |
| `CellChangeTest` commits its change after ten others | As strict: the same assertions, on a frame that is still compacted |
| `OutagePauseTest` | Stricter: 2 s instead of 2.8 s |
| `KnownIssue.FailoverReadsWholeUndistributedLog` and `KnownIssue.FilledNodeCannotMaterializeBacklog` use harder conditions | Accepted: the first is fixed for the old condition, which has its own test. The second still fails with the old one on one seed of four, which its line says |
| `StalledNodePausesNoCommitWhileASiteCatchesUp` keeps the site down longer; the link fuzzer bounds data by its frames; the shadow log [reads the cuts earlier](bugs/shadow_log_misses_cut_before_etcd_loss.md) | As strict or stricter |
| Servers may open a chunk stream | Accepted: they can read the log already |

## Runs

All ran on four cores that others also used, at load averages of 60 to 200 on 32, with `--time-scale 2 --rate 4000` and 80 or 100 s of faults. From 65d82bdf on, the build was profile-guided.

| Check | Commits | Extent | Result |
|---|---|---|---|
| Promise check, seeds 540100 to 540114, 540206 and 540207: both commit paths, proxies, caches from 8 MiB | b3043283 to 49a84bf0 | 18 clusters, 161,696 recorded commits, 252,853 reads, 20 restores, 390 schema changes, 53 long snapshots | No lost commit or wrong answer. Seed 540105 found that a [switchover could keep drained log nodes in use](bugs/switchover_keeps_drained_log_nodes.md), and passed after the fix |
| Of those, after the last change to the engine or the volume | 49a84bf0 | Two clusters with 8 MiB caches, one on each commit path, and two restores | Passed |
| A second checker that is not in this repository, three times with log nodes | 0caaf5f8 to 49a84bf0 | Four clusters, 22,676 commits, 100,071 reads | Passed |

With two clusters on those cores, etcd's reads timed out, and a site's return once took 189 s, which only the doubled timeout allows. It was not examined further.
Slow starts also left some clusters time for only two or three faults.

## After the last change (b1841bdf)

One more cluster of the promise check passed, with log nodes, proxies and 10,746 commits, as did the independent checker without log nodes. All 68 planted bugs were detected.
Of 50,000 new seeds, 62038764 acknowledged no commit for 30 s. Its site was destroyed, the durable LSN kept advancing, and the clients got only 08007 (122 times) and 57014 (66),
which are the symptoms of [the overload with a short timeout](bugs/overload_times_out_every_commit.md). The earlier 100,000 seeds of de24d04 and 06e275e had one such seed too, 30001193.
