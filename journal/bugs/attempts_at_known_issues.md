# What was tried for each known issue of release 0.2.1

The current list is [docs/known_issues.md](../../docs/known_issues.md).

| Issue | Test | Fix tried |
|---|---|---|
| A restored disk is not detected by a WAL position that reaches etcd after its start. With three restored disks, one more than the fault model allows, commits can then be lost | `quorum/late_position_no_longer_detects_rollback` | Yes, and undone: it discarded verified disks, which could lose a commit within the fault model |
| WAL damage that 0.2.0 did not notice makes a node's directory unusable at the upgrade. With four such nodes, stopped together, the volume does not open. [Upgrade one node at a time](../../CHANGELOG.md#021) | test_upgrade.py | Three options examined; each risks a commit |
| With `lease_reads`, which is off by default, a writer whose clocks stop can return stale rows | test_leadership.py | None is possible: the setting skips the round that prevents it |
| If the writer misses a membership change for over a second, and etcd fails before it has read the change or been replaced, commits wait until etcd returns | KnownIssue.CommitsWaitForEtcdAfterUnreadMembershipChange | Narrowed; ending it would risk a commit |
| After etcd is restored from a backup, running processes ignore it for about the backup's age, or longer on an idle volume. Failover, growth and repair wait, although `hexad status --wait` can pass. Restart every server, controller and storage node | KnownIssue.RestoredEtcdDelaysFailover | Examined, not built: they would have to accept a lower revision |
| If a server's `credentials.pem` beside the cluster file was deleted before a move, a [former host](../../docs/runbook.md#replace-a-lost-site) that never ran with it can become a writer that clients do not find. Stop it | `operator/deleted_credentials_hide_former_host` | Fixed while that file is kept |
| If a [move is abandoned](../../docs/runbook.md#replace-a-lost-site) while etcd does not answer, `hexad init` only warns. If the move's target boots before `init` is repeated, the listed process stops until it gets its new `credentials.pem` | `operator/move_reverted_without_etcd_stops_listed_process` | Fixed if etcd answers. Otherwise no process can tell this from a move |
| The same happens, without a warning, if etcd is restored from a backup that precedes that `init`. Repeat `init` after the restore | `operator/restored_etcd_forgets_reverted_move` | No. Only etcd and the new `credentials.pem` record it |
| If a move is abandoned while the listed server is down and has never run 0.2.1, the move's target can become a writer that clients do not find. Stop it, or repeat `init` once the listed server runs | `operator/abandoned_target_of_unregistered_host_runs` | Fixed if the listed server runs during `init` |
| If clients retry more redo than storage can take, with a commit timeout under about 3 s (the default is 30 s), every commit can time out, although those that get 08007 become durable. Seen only in the simulator | KnownIssue.OverloadTimesOutEveryCommit | Examined, not built |
| A node with many segments on a small disk can stay exhausted, if it catches up while a snapshot is open and commits are over 0.5 s apart. Enlarge its file system | `disks/sparse_commits_defeat_fetch_limit` | Fixed for frequent commits. A stricter limit did not end it, and made an urgent repair wait |
| A node that 0.2.0 has filled to a quarter of its disk reserve has no space to materialize its redo, and stays exhausted. Enlarge its file system | KnownIssue.FilledNodeCannotMaterializeBacklog | Yes, and undone: the space that is kept for page repair was too little |
| While commits run, a node whose free space is under about three times the redo that snapshots hold does not catch up. The controller then logs a delivery fault, and moves its copies if a node is free. New in 0.2.1 | `quorum/snapshot_causes_false_delivery_fault` | Without that limit, such a node can stay exhausted after the snapshot has ended |
| A node that returns under load repeats its transfer until the load drops, if the pages and chunks of one transfer do not fit above half of its disk reserve. A higher `repair_rate_under_load` helps | KnownIssue.TransfersRepeatOnSmallDisk | Fixed if they fit |
| While only the link between the active controller's site and another site is cut, failed nodes of that other site are not replaced | KnownIssue.RepairWaitsWhileTwoSitesAreDisconnected | Yes, and undone: nodes that the writer could not reach were then not replaced |
| A new copy can stay on a node that answers polls but cannot fetch or store pages, although another node is free. With three copies left, writes are refused meanwhile. That happens if the copy has some pages, if the node's transfers for many copies keep failing, if the other node is draining or holds its site's last log-only voter, or for `hexad copy replace`. Stop the faulty node | KnownIssue.StalledLearnerWithPagesStays, KnownIssue.FailingTransfersHideStalledLearner, KnownIssue.UrgentRepairReturnsToStalledNode, KnownIssue.LogOnlyVoterBlocksMoveOfStalledLearner, KnownIssue.StalledLearnerBlocksCopyReplace | Fixed for a few empty copies in a repair or a drain |
| A new copy that waits 1 s for a transfer slot fetches its peers' log instead. With one peer at 1 Mbit/s, one repair in ten then took over 45 s instead of 5 s | `core/slow_source_delays_repair`, KnownIssue.NewCopyFetchesLogAfterWaitingForTransferSlot | Yes, and undone: with one site down and one slow, commits then stopped for 27 s instead of 4 s |
| During a site outage, the move of a copy off a node that crashes every half second can keep restarting. Stop that node. Seen only in the simulator | KnownIssue.CrashLoopRestartsMoveInSiteOutage | No |
| An urgent repair prefers a draining node, even a slow one, to a node in the backoff of up to 8 min after a [delivery fault](../../docs/protocol.md#membership-change). Stop the draining node | KnownIssue.UrgentRepairPrefersDrainingNodeToBackoff | Yes, and undone: if the fault persisted, the repair restarted every 12 s |
| While a schema change or `TRUNCATE` lacks its quorum, reads of all tables on the writer wait as a commit does | `clients/undurable_schema_change_blocks_all_reads` | Examined, not built |
| A replica that is paused for over 3 s can lose its snapshots (72000) before `max_snapshot_age` | `replicas/short_pause_expires_replica_snapshot` | Twice, and undone: the redo that it held made small disks refuse writes in a site outage |
| After such a pause, a replica that embeds the volume library can get `OutOfRange` at the positions of `HandleRedo` and `HandleAttachment`, until it has caught up. [Read the page later](../../docs/volume_library.md) | KnownIssue.PausedReplicaCannotReadDeliveredPosition | Yes, and undone: skipping those positions emptied the replica's cache |
| While no controller runs, the volume does not grow, so a commit that needs a new segment fails with 53100 after 30 s. `hexad status` names the wait | KnownIssue.VolumeGrowthWaitsForController | No. Only the active controller may place segments |
| The status page can be green while a node that `hexad node add` added has never started. `hexad status` lists it | `operator/page_is_green_without_added_node` | No. Only the cluster file names that node, and a running controller does not read it |
| With 6 Mbit/s or less for each remote node, a commit of several MiB can be refused, or depose the writer with an unknown outcome. No commit failed at 7 to 10 Mbit/s | `core/slow_link_blocks_large_commit`, KnownIssue.LargeCommitOnSlowLinksDeposesWriter | Fixed for faster links |
| A proxy and its server each allow 10 s for their part of a login, so a proxied client that never logs in can stay for 20 s | `sql/proxied_startup_packet_restarts_login_timeout` | No. The proxy would have to send the elapsed time |
| Cancelling a commit that waits or takes over 5 s, after its results were flushed, leaves a psycopg 3.1 connection in pipeline mode, as with PostgreSQL. Reconnect | `sql/cancel_of_waiting_commit_breaks_psycopg_connection` | Examined. The driver mishandles any error that answers Sync, so the server would have to ignore the request |
| A 0A000 that depends on a value at run time does not stop a query string's earlier `COMMIT`. Its detail says so | `sql/unsupported_value_after_commit_runs_half` | No. The value is read after the commit |
| Unlike in PostgreSQL, `search_path` has no effect on system schemas, `public.ALIAS.COLUMN` and a column named `xmin` are accepted, and a short `\u` escape gives 42601 | `sql/name_resolution_differences` | No. Refusing those names would break programs that work |
| Under heavy updates, a scan at a snapshot older than about 30 s is 4 to 35 times slower than a cached one. After `max_snapshot_age` it can end in 72000 | `standalone/long_report` | More memory for before-images did not close the gap |
| In a cluster that uses relays, a stalled relay can delay a read by up to 0.5 s | KnownIssue.StalledRelayDelaysReads | Hedging sooner works, but weakens the protection against overload |
| After a load on eight connections, a writer with a 24 MiB cache has kept up to 166 MiB, where the test allows 120 MiB | test_write_path.py | A lower `total_transaction_memory` did not help |
| If the writer changes and the node restarts before `hexad verify --resume`, damage that was found after the command's last reply, and has been repaired, is only in the node's log | `operator/restarted_node_loses_damage_report` | Fixed without the restart |
| With a low limit on open files, a server's session limit ignores the number of storage nodes: at 1,024 files, sessions can take the descriptors of nodes beyond about 85. The systemd units set 1,048,576 | `operator/server_reserves_no_descriptors_for_nodes` | No. A server's `process.toml` lists no nodes, and 0.2.0 would refuse a new key |
| etcd's peer port still answers the holder of a revoked member's key, although that member has lost its vote. Block its host | `operator/revoked_key_reaches_peer_port` | Partly fixed; etcd's revocation file was examined, not built |
| After 256 consecutive runs of under ten minutes, each further run of a program that embeds the volume library waits 1 s longer, up to ten minutes | KnownIssue.ConsecutiveShortRunsAreDelayed | Rejected: without the delay, a loop uses up the volume's epochs in three days |

These fall short of a stronger statement in the manual or the requirements. Each named test asserts that statement, and CI
expects it to fail. [The journal](manual_contradictions.md) has the reasons, and what the tests do not show.

- Repair does not take seconds for each segment: 10 GiB took 43.8 s, and writes are refused meanwhile if it has only three copies.
  Test: KnownIssue.WritesWaitForTransferOfWholeSegment. No fix tried: the transfer used 86% of the link.
- A site that returns under load can need over 120 s to catch up, after a long outage or with slow disks. So can the rebalancing that follows, on overloaded machines.
  Test: KnownIssue.CatchUpUnderLoadExceedsTwoMinutes. Transferring pages first was tried, and did not help.
- Until log-only voters have joined, a stalled node blocks commits in a site outage: for 23 s of the first minute at 600 nodes ([Scale](../../docs/scale.md)).
  Test: KnownIssue.StallBlocksCommitsBeforeLogOnlyVotersJoin. No fix tried.
- Recovery can need more than three copies: five after reboots, and seven of eight in a site outage.
  Tests: KnownIssue.RecoveryNeedsFiveRebootedCopies, KnownIssue.RecoveryNeedsSevenOfEightVoters. No fix tried: fewer copies may all lack a commit.
- If machines reboot while a site is down, writes, repair or etcd can wait for `hexad node declare-lost`. That command can lose commits if a
  remaining disk was restored from a snapshot, ignored fsync or has a damaged last WAL group.
  Tests: KnownIssue.WritesWaitForDeclareLostAfterReboots, KnownIssue.RepairWaitsForDeclareLostAfterReboots, test_etcd_restarts_with_a_site_down,
  KnownIssue.DeclareLostLosesCommitWithDamagedWalGroups. No fix tried: nothing tells a rebooted disk from a restored one.
- While log-only voters answer, writes are refused after 30 s, not 1.5 s, without four full copies. Each commit is still on four copies.
  Test: KnownIssue.LogOnlyVotersDelayWriteRefusal. No fix tried: 1.5 s would refuse writes for each stall in a site outage.
- A read on the writer takes its page from one copy, but waits for a quorum round that confirms the leadership.
  Test: KnownIssue.WriterReadNeedsQuorumRound. No fix tried: `lease_reads` skips the round, and risks stale rows.
- Pages cross the network not only for misses and repair, but also for read-ahead, a successor's warming and `hexad verify`.
  Tests: KnownIssue.ReadAheadTransfersUnusedPages, KnownIssue.IdleSuccessorTransfersPages, KnownIssue.VerificationTransfersPages. No fix tried: these reads are deliberate.
- An upgrade to a new format version, as from 0.1.0, stops every process.
  Test: test_rolling_upgrade_across_format_versions_can_begin. No fix tried.
- Clients need TLS only while `require_tls` has its default.
  Test: test_login_without_tls_is_refused. No fix tried: removing the key would break existing cluster files.
- Redo pressure can end a snapshot before `max_snapshot_age`, and so can a failover if its replica does not reach the new writer within 3 s.
  [Pinned snapshots](../decisions/pinned_snapshots.md) have since fixed both.
- A commit larger than `redo_memory` delays others: with 16 MiB, one of 120 MB did for up to 6 s, and some got 57P03.
  Six later runs on real processes showed no refusal, and no longer delay than with 1 GiB.
  Test: KnownIssue.CommitLargerThanRedoMemoryDelaysOthers, which shows 0.7 s on slow simulated disks. No fix tried.
- With three full copies left, repair waits for a further node if every log-only voter is behind its peers' retained log.
  Test: KnownIssue.RepairWaitsIfAllLogOnlyVotersLag. Fixed only while one of them is not behind.
- A node with a `disk_reserve` under about 75 MiB that is already low at its upgrade may be unable to clean the page files of 0.2.0.
  Test: KnownIssue.LowNodeCannotCleanLargePageFiles. Fixed only for nodes that still have space for one such file.
- At 200,000 row changes/s, the end of a two-minute snapshot stopped commits for 9 s on release 0.1.0. That stop did not reproduce, so it
  has no test: the longest pause of three runs was 0.9 s. Commits still slow down then, and queued for up to 3.1 s in one run. No fix tried for that.
