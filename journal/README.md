# Journal

Each decision has a file with the problem, the options with their numbers, and what failed. Each bug has one with its cause,
fix and test. An entry describes the code of its time; [docs/](../docs) describes the current one.
[The baseline](baseline.md) names the first version that did the main job. [Following the manual](operator_walk.md) records a new user's path from the package.
[Checking the promises](final_check.md) records the checks and reviews before release 0.3.0.
[Directed scenarios](directed_scenarios.md) lists the assumptions of the last designs that were tested.
[Earlier figures on one machine](earlier_figures_one_machine.md) and [on separate machines](earlier_figures_separate_machines.md) have the measurements of older builds.

## Decisions

- [Append relays](decisions/append_relays.md)
- [What a certificate permits](decisions/authorization.md)
- [Backup and restore](decisions/backup.md)
- [Rebuilding etcd from the storage nodes](decisions/metadata_rebuild.md)
- [Bulk loads and index builds](decisions/bulk_load.md)
- [Data ten times the cache](decisions/cache_misses.md)
- [A catalog with ids, and changes that rewrite no rows](decisions/catalog.md)
- [Reading one cell instead of a leaf](decisions/cell_reads.md)
- [A lower bound for recovery, and consent to a loss](decisions/commit_lsn_in_etcd.md)
- [A profile-guided build](decisions/profile_guided_build.md)
- [The commit path](decisions/commit_path.md)
- [The engine's cost for each row change](decisions/batch_descents.md)
- [What the fixes of 0.2.1 cost](decisions/cost_of_fixes.md)
- [Delta files and long snapshots](decisions/delta_files.md)
- [Pinned snapshots](decisions/pinned_snapshots.md)
- [Reads in a cluster with slow copies](decisions/slow_copies.md)
- [A small cache that thrashes under the large ledger](decisions/cache_thrashing.md)
- [Old page versions in the cache](decisions/old_version_cache.md)
- [Compact frames and wide read batches](decisions/compact_frames.md)
- [The cost of a cold row change](decisions/cold_row_cost.md)
- [The large ledger at 600 nodes](decisions/large_ledger_limits.md)
- [Repair at a real size](decisions/repair_at_size.md)
- [Disk faults: read errors, invalid records, full disks and descriptors](decisions/disk_faults.md)
- [Five levels of disk space](decisions/disk_space_levels.md)
- [A disk's identity, and when data may be erased](decisions/disk_identity.md)
- [Freeing a dropped tree](decisions/dropping_a_tree.md)
- [Tracking durable points](decisions/durable_points.md)
- [etcd members with old disks](decisions/etcd_members.md)
- [Testing the whole fault model](decisions/fault_model_testing.md)
- [Foreign keys beside hot accounts](decisions/foreign_keys.md)
- [Holding client output until it is durable](decisions/held_output.md)
- [Index builds of any size, beside writers](decisions/index_builds.md)
- [What a storage node does regardless of the load](decisions/idle_costs.md)
- [What limits 600 nodes on one machine](decisions/frame_schedule.md)
- [I/O model](decisions/io_model.md)
- [Row identity under READ COMMITTED and REPEATABLE READ](decisions/isolation.md)
- [Reads on the writer without a clock](decisions/leadership.md)
- [Where a transaction with a round trip for each statement spends its time](decisions/ordinary_applications.md)
- [Transactions with many reads: sysbench and TPC-C](decisions/read_heavy_transactions.md)
- [Log copies, and recovery from the log segment](decisions/log_copies_and_recovery.md)
- [The writer and the replicas on the log segment](decisions/log_segment_writer.md)
- [The log segment's deliberate bugs](decisions/log_segment_mutations.md)
- [The log segment on separate machines](decisions/log_segment_on_separate_machines.md)
- [Distribution by log nodes](decisions/log_distribution.md)
- [The writer builds and resends only the chunks that a node needs](decisions/selective_chunks.md)
- [The tail of replica reads with log nodes](decisions/replica_read_tail.md)
- [The writer's work outside its sessions: forwarding, and deferred chunks](decisions/log_forwarding.md)
- [Where a failover's pause goes](decisions/failover_pause.md)
- [Where the main job's time goes](decisions/where_the_time_goes.md)
- [The customer's case on separate machines](decisions/customer_case.md)
- [Placing and replacing the log segment's voters](decisions/log_nodes.md)
- [Materialization when a page write carries one record](decisions/materialization.md)
- [Membership change and repair](decisions/membership_and_repair.md)
- [Repair in seconds](decisions/fast_repair.md)
- [A planner that stores its operations](decisions/replacement_planner.md)
- [A storage node's reads](decisions/node_reads.md)
- [Old disks](decisions/old_disks.md)
- [Overload that feeds itself, and what clients can hold](decisions/overload.md)
- [Privileges and the audit log](decisions/privileges.md)
- [Sequences](decisions/sequences.md)
- [An overloaded node that the quorum suddenly needs](decisions/overloaded_node.md)
- [The page store](decisions/page_store.md)
- [One round of reads for each data dependency](decisions/read_rounds.md)
- [The redo format](decisions/redo_format.md)
- [The replica stream: direct or forwarded](decisions/replica_stream.md)
- [Replicas that prefetch the log](decisions/replica_prefetch.md)
- [Hot row locks and large commits](decisions/row_locks.md)
- [Deferred locks across round trips](decisions/deferred_locks.md)
- [Running etcd: identities and startup](decisions/running_etcd.md)
- [Safety review of replication](decisions/safety_review.md)
- [From 12 to 600 storage nodes](decisions/scale.md)
- [Session loops and the kernel's scheduler](decisions/session_loops.md)
- [Cold sessions](decisions/cold_sessions.md)
- [The session proxy](decisions/session_proxy.md)
- [The client's machine: generator and proxy](decisions/client_side.md)
- [The simulator](decisions/simulator.md)
- [A site down while nodes stall](decisions/site_outage.md)
- [Recovery and catching up on slow links](decisions/slow_links.md)
- [Parsing and executing SQL](decisions/sql_execution.md)
- [Joins, grouping and subqueries beside the single-table plans](decisions/query_executor.md)
- [Month-end reports on several threads](decisions/parallel_queries.md)
- [Views that survive renames](decisions/views.md)
- [A pg_catalog that is generated from the schema](decisions/system_catalog.md)
- [Reacting to a fault at 600 nodes](decisions/storms.md)
- [The time that scripts/test takes](decisions/test_time.md)
- [Tests on a machine that is slower than ours](decisions/test_overload.md)
- [A torn log, diverged copies and foreign engines](decisions/torn_log.md)
- [Verifying a volume under load](decisions/verification_under_load.md)
- [WAL latency and a node's background work](decisions/wal_latency.md)
- [Caches that survive a failover, a pause and a large commit](decisions/warm_failover.md)
- [Workloads other than the plain ledger](decisions/workloads.md)
- [Differential tests of features in combination](decisions/feature_interaction_tests.md)
- [What the fixes of 0.4.0 cost](decisions/cost_of_0_4_0.md)
- [Hedging the forwarded log](decisions/log_hedging.md)
- [Small partial frames with several keys](decisions/partial_frames.md)
- [Read relays on each host, and reads from all sites](decisions/read_relays.md)
- [A transaction that resumes after its reads](decisions/resumed_transactions.md)
- [What is left of the writer's log cost, and of a failover's tail](decisions/writer_log_cost.md)

## Bugs

### Backup and rebuild

- [An archiver with a slow clock changed the times of commits](bugs/archiver_clock_changes_commit_times.md)
- [A bulk load left gaps in the backup](bugs/bulk_load_leaves_backup_gap.md)
- [A change of the URL sent snapshots to the old store](bugs/changed_url_splits_snapshots.md)
- [A controller created an empty volume in the etcd that awaited its rebuild](bugs/controller_creates_volume_before_rebuild.md)
- [A rebuild in a volume's first seconds lost the engine's name](bugs/early_rebuild_loses_engine_name.md)
- [An emptied store looked healthy for five minutes](bugs/emptied_store_looks_healthy.md)
- [An etcd that awaited its rebuild brought back a removed user and revoked certificates](bugs/empty_etcd_restores_withdrawn_access.md)
- [A few seconds with a fast clock expired the whole backup](bugs/fast_clock_expires_whole_backup.md)
- [A writer with a fast clock hid its successor's commits](bugs/former_writer_clock_hides_commits.md)
- [A full store never freed its expired objects](bugs/full_store_never_frees_expired_objects.md)
- [A missing log object stopped the backup for good](bugs/missing_log_object_stops_backup.md)
- [`hexad node remove` succeeded for a node with copies while etcd awaited its rebuild](bugs/node_remove_succeeds_before_rebuild.md)
- [One controller without the (backup) table silenced the backup alert](bugs/one_controller_silences_backup_alert.md)
- [One controller without the store's mount stopped the other archivers](bugs/one_empty_store_stops_all_archivers.md)
- [The manual said that an outage does not count towards the retention](bugs/outage_expires_backup.md)
- [After a rebuild, a restore had the users of another time](bugs/rebuild_forgets_times_of_user_changes.md)
- [A rebuild of etcd brought back a removed user and a former password](bugs/rebuild_forgets_user_changes.md)
- [A rebuild replaced a segment with an empty one, and its intact disks then deleted it](bugs/rebuild_replaces_segment_with_empty_one.md)
- [A rebuild of etcd revived a commit that a read had shown as absent](bugs/rebuild_revives_absent_commit.md)
- [A rebuild took an abandoned cut after a writer had kept its epoch](bugs/rebuild_takes_cut_after_writer_kept_epoch.md)
- [A rebuild took a controller's cut of an abandoned history](bugs/rebuild_takes_cut_of_abandoned_history.md)
- [A refused rebuild ended every session of the running writer](bugs/refused_rebuild_ends_all_sessions.md)
- [`backup status` reported LSNs that could not be restored](bugs/reported_earliest_lsn_is_refused.md)
- [A restore to a time had commits that began later](bugs/restore_has_commits_after_target_time.md)
- [A restore had the users of another time](bugs/restore_has_users_of_another_time.md)
- [A backup without its newest log objects passed as intact](bugs/restore_ignores_missing_newest_objects.md)
- [A restore on hosts with data was skipped silently](bugs/restore_on_used_hosts_is_skipped.md)
- [The end of a restore undid `hexad user password`](bugs/restore_undoes_user_commands.md)
- [A rolled-back cluster spliced two histories in its backup](bugs/rolled_back_cluster_splices_backup.md)
- [A site without the store's mount stopped the other archivers](bugs/site_without_store_stops_all_archivers.md)
- [Nothing reported that the backup went to another store](bugs/backup_in_other_store_is_not_reported.md)
- [The status page hid problems of the backup](bugs/status_page_hides_backup_problems.md)
- [The backup's stores broke thirteen rules of S3, NFS and POSIX](bugs/store_breaks_vendor_rules.md)

### Client protocol, cancellation and the proxy

- [A batch committed after its client had disconnected](bugs/batch_commits_after_disconnect.md)
- [TLS connections ended without close_notify](bugs/cancel_connection_lacks_close_notify.md)
- [pg_cancel_backend misses a proxied request that a busy thread has yet to read](bugs/cancel_function_misses_unread_proxied_request.md)
- [A cancel during a query string of short statements was discarded](bugs/cancel_ignored_between_short_statements.md)
- [A cancel request between two statements was discarded](bugs/cancel_lost_in_batch.md)
- [A cancel request is lost if its statement has not been read yet](bugs/cancel_lost_while_thread_is_busy.md)
- [Cancelling a large commit leaves psycopg in pipeline mode](bugs/cancel_of_large_commit_breaks_psycopg_connection.md)
- [Cancelling a waiting commit leaves psycopg in pipeline mode (open)](bugs/cancel_of_waiting_commit_breaks_psycopg_connection.md)
- [Two faults of cancel requests with real drivers, and a withdrawn report](bugs/cancel_with_drivers.md)
- [A cancel request that the proxy has given up ends a later statement](bugs/completed_proxy_cancel_ends_later_request.md)
- [The output of an enum corrupted the reply stream](bugs/enum_output_corrupts_reply_stream.md)
- [A busy thread's full link ends after 30 s](bugs/full_link_of_busy_thread_ends_after_30_s.md)
- [A client that was killed during a blocked COPY kept its locks](bugs/killed_copy_client_keeps_locks.md)
- [lib/pq repeated a statement whose outcome was unknown](bugs/lib_pq_repeats_committed_statement.md)
- [Through the proxy, lib/pq repeated a statement after the loss of its server](bugs/lib_pq_repeats_statement_after_server_loss.md)
- [A storm of logins with retries admits no client](bugs/login_storm_with_retries_admits_no_client.md)
- [A query of over 64 MiB ended the connection](bugs/long_query_ends_connection.md)
- [256 session threads aborted the writer](bugs/many_session_threads_abort_the_writer.md)
- [`options` overrode a setting's own startup parameter](bugs/options_override_startup_parameter.md)
- [An oversized commit read its leaves 16 times, and could not be cancelled](bugs/oversized_commit_ignores_cancel.md)
- [The disconnection probe broke a waiting COPY of lib/pq](bugs/parameter_status_interrupts_copy.md)
- [A pool's reset query reported a committed write as refused](bugs/pool_reset_reports_committed_write_as_refused.md)
- [A stall of the writer ended active proxied transactions as idle](bugs/proxied_session_gets_false_idle_timeout.md)
- [The manual's test for the writer failed for a read-only user](bugs/read_only_user_cannot_find_writer.md)
- [The read port kept choosing a replica that was at `max_connections`](bugs/read_port_picks_full_replica.md)
- [An old session's process id named another session after a failover](bugs/session_id_repeats_after_failover.md)
- [A silent link keeps its sessions for 60 s](bugs/silent_link_keeps_proxied_session.md)
- [A slowly fed COPY ignored its timeout and a cancel request](bugs/slow_copy_ignores_timeout_and_cancel.md)
- [A stale prepared statement failed after BindComplete](bugs/stale_statement_fails_after_bind.md)
- [The startup packet restarts the login timeout](bugs/startup_packet_restarts_login_timeout.md)
- [A volatile function ran for rows that the query did not return](bugs/terminate_with_limit_ends_all_sessions.md)
- [A terminated session committed the statements that its client had queued](bugs/terminated_session_commits_queued_statements.md)
- [Warnings bypassed the limit on unsent output](bugs/warnings_exceed_output_limit.md)
- [A writer that was handing over accepted new sessions](bugs/writer_accepts_logins_during_switchover.md)

### Commands, certificates and host moves

- [The target of an abandoned move stopped the listed process](bugs/abandoned_move_stops_listed_processes.md)
- [The target of an abandoned move became the writer while the listed server ran 0.2.0](bugs/abandoned_target_becomes_writer_during_upgrade.md)
- [A user could not be removed, and the password `a` was accepted](bugs/access_cannot_be_withdrawn.md)
- [`certificates revoke admin` ended a running `status --wait`](bugs/admin_revocation_aborts_status_wait.md)
- [A revocation could have no effect, a repeated `node replace` could hang, and status gave risky advice](bugs/commands_trust_clock_and_partial_state.md)
- [Concurrent drains never ended](bugs/concurrent_drains_never_end.md)
- [Overlapping commands lost edits of the cluster file, and `user create` failed with a member down](bugs/concurrent_node_add_loses_entries.md)
- [A server's defaults exceeded its container's memory](bugs/container_memory_limit.md)
- [A deposition executed the library's host program again](bugs/deposition_executed_host_again.md)
- [The former host of a storage node displaced its successor](bugs/former_host_of_node_displaces_successor.md)
- [The former host of a replaced server became a writer that no client found](bugs/former_host_of_server_becomes_writer.md)
- [`hexad status` attributed a former host's refusal to its successor](bugs/former_host_refusal_blames_successor.md)
- [`hexad init` copied a damaged `ca.crt` or an empty password](bugs/init_copies_damaged_authority_certificate.md)
- [`hexad init` failed on the credentials that it would replace](bugs/init_keeps_damaged_admin_credentials.md)
- [`hexad init` kept credentials that were not yet valid](bugs/init_keeps_postdated_credentials.md)
- [`hexad init` kept a revoked certificate](bugs/init_keeps_restored_revoked_certificate.md)
- [`hexad init` kept credentials that parsed but could not be used](bugs/init_keeps_unverifiable_credentials.md)
- [`hexad init` replaced restored secrets that lacked `ca.crt`](bugs/init_overwrites_restored_secrets.md)
- [`hexad init` failed on a controller's invalid `process.toml` instead of regenerating it](bugs/init_refuses_invalid_process_file.md)
- [`hexad init` refused the original `ca.crt` after it had copied a reformatted one](bugs/init_refuses_restored_authority_certificate.md)
- [`hexad init` skipped the layout check if no controller's process file was valid](bugs/init_skips_layout_check.md)
- [`hexad init` replaced valid credentials when the clock was behind](bugs/init_with_slow_clock_replaces_credentials.md)
- [An interrupted `certificates revoke admin` could not be repeated](bugs/interrupted_admin_revocation_cannot_be_repeated.md)
- [An interrupted `hexad node add` could not be repeated](bugs/interrupted_node_add_cannot_be_repeated.md)
- [`hexad local start` started servers despite `--no-servers`](bugs/local_start_ignored_no_servers.md)
- [`hexad local start` returned before an empty etcd member had joined](bugs/local_start_returns_before_join.md)
- [An edit of the cluster file changed its owner](bugs/node_add_changes_cluster_file_owner.md)
- [`hexad node add` replaced a symbolic link to the cluster file](bugs/node_add_replaces_symlinked_cluster_file.md)
- [`node replace --directory ./disk` rejected the table that it had just written](bugs/node_replace_rejects_own_directory.md)
- [An old password worked for more than 2 s while a site's etcd members were paused](bugs/old_password_outlives_limit.md)
- [Operators' commands that failed, or did other than they reported](bugs/operator_commands.md)
- [A process silently listened on loopback](bugs/own_host_name_is_loopback.md)
- [The package lacked the upgrade steps](bugs/package_lacks_changelog.md)
- [Printed commands did not quote the cluster directory](bugs/printed_commands_do_not_quote_directory.md)
- [Changing a host name's case and back stopped its process](bugs/respelled_host_stops_process.md)
- [`certificates revoke` of an etcd member refused an empty password after the revocation](bugs/revoke_checks_secrets_after_revocation.md)
- [A revoked certificate kept its open connections, and proxies accepted it](bugs/revoked_writer_keeps_committing.md)
- [A node could not start after root had salvaged its disk](bugs/salvage_as_root_blocks_node_start.md)
- [A salvage by root still blocked the start if root owned the data directory](bugs/salvage_of_group_directory_blocks_start.md)
- [A server reserves no descriptors for the storage nodes](bugs/server_reserves_no_descriptors_for_nodes.md)
- [A process at its task limit aborted, exited or hung](bugs/task_limit_aborts_process_without_etcd.md)
- [An outdated `init` in a copy of the cluster directory blocked the listed successor](bugs/undone_init_blocks_listed_successor.md)
- [A former host that etcd has no record of became the writer](bugs/unstarted_former_host_becomes_writer.md)
- [A command succeeded although its output was lost](bugs/unwritten_output_is_reported_as_success.md)

### Disk space

- [A node held more redo than it had space to materialize](bugs/backlog_exceeds_space_for_pages.md)
- [One commit that filled the log nodes blocked all writes](bugs/commit_on_low_log_nodes_blocks_all_writes.md)
- [One damaged page kept an exhausted node full](bugs/damaged_page_keeps_full_node_exhausted.md)
- [On low disks, one DELETE exhausted every node for good](bugs/delete_on_low_disks_blocks_all_writes.md)
- [On low disks, dropping a small table freed nothing](bugs/dropped_table_frees_no_space.md)
- [The move of a voter without space was never urgent](bugs/exhausted_voter_is_not_moved_in_outage.md)
- [A returning node fetched more redo than it could materialize](bugs/fetched_chunks_block_materialization.md)
- [A node that was filled to 1/4 reserve stays exhausted (open)](bugs/filled_node_cannot_materialize_backlog.md)
- [With a site down, a copy did not leave a node that was low on space](bugs/full_node_is_not_relieved_during_outage.md)
- [A node that filled before the others stayed full after the data was dropped](bugs/full_node_never_frees_dropped_data.md)
- [A joint membership waited for an exhausted node](bugs/joint_membership_waits_for_exhausted_node.md)
- [Page files from 0.2.0, or from a larger reserve, still let a DELETE exhaust every node](bugs/large_page_files_block_writes_on_low_disks.md)
- [A repair or drain filled a site, and the volume refused writes](bugs/learner_fills_site_and_refuses_writes.md)
- [A returning node with several segments stayed exhausted](bugs/many_segments_block_materialization.md)
- [A repair whose node ran low on space never moved](bugs/repair_stuck_on_full_node.md)
- [Retired files took the space that their own rebuild needed](bugs/retired_files_block_rebuild.md)
- [Redo that an old snapshot holds makes the nodes low on disk space](bugs/silent_replica_fills_disks_and_refuses_writes.md)
- [A site whose last node had no space for a copy got neither a repair nor log-only voters](bugs/site_without_space_gets_no_cover.md)
- [A replaced disk was not refilled](bugs/spare_wal_files_block_rebuild.md)
- [Stalls during a site outage inflated a node's learner margin, and an empty disk got no repair](bugs/stalls_inflate_margin_and_block_repair.md)
- [Two low voters refused writes although spare nodes could take their copies](bugs/two_low_voters_are_not_moved.md)
- [Acknowledged redo exhausted the data nodes](bugs/undistributed_redo_exhausts_data_nodes.md)
- [An urgent move ignored a large disk that had space](bugs/urgent_move_ignores_node_with_space.md)

### Memory accounting

- [An array's text bypassed the limit on a result row](bugs/array_output_exceeds_row_limit.md)
- [Concurrent catalog queries took memory outside every quota](bugs/catalog_queries_exceed_total_work_memory.md)
- [A cursor over large values failed with a spurious 53200](bugs/cursor_accumulates_memory_charge.md)
- [A long dotted setting name took quadratic memory](bugs/dotted_setting_name_exhausts_memory.md)
- [One frame of chunks could exceed a storage node's `redo_memory`](bugs/large_frame_exceeds_redo_memory.md)
- [Page reads took unbounded memory while redo exceeded `redo_memory`](bugs/page_reads_scan_unindexed_redo.md)
- [A portal kept a replaced plan outside the memory limits](bugs/portal_keeps_replaced_plan_uncharged.md)
- [Portals kept result formats that no limit counted](bugs/portal_keeps_result_formats_uncharged.md)
- [Prepared statements kept their encoded key ranges outside the memory limits](bugs/prepared_range_bounds_uncharged.md)
- [Named writes kept copies of constraints and defaults that no limit counted](bugs/prepared_write_copies_constraints_uncharged.md)
- [One row's key could exhaust the server's memory](bugs/repeated_sort_keys_exceed_work_memory.md)
- [A named `ROLLBACK` got 53200 at the memory limit](bugs/rollback_refused_at_memory_limit.md)
- [No limit counts the tree and plan of a running unnamed statement](bugs/running_unnamed_statement_is_uncharged.md)
- [A streaming scan with a cast failed with 53200](bugs/scan_with_cast_exceeds_work_memory.md)
- [One session could keep memory that no limit counted](bugs/session_memory_outside_limits.md)
- [Small sorts in suspended portals were not charged](bugs/small_sorts_in_portals_are_uncharged.md)
- [Idle sessions kept their last statement's parse tree and plan](bugs/statement_memory_unbounded.md)
- [A suspended `ORDER BY ... LIMIT` kept its cutoff key outside every limit](bugs/suspended_bounded_sort_keeps_memory_uncharged.md)
- [A suspended portal kept a stored row that no limit counted](bugs/suspended_portal_keeps_stored_row_uncharged.md)
- [An unnamed statement's charge does not follow its lifetime](bugs/unnamed_charge_outlives_statement.md)

### Privileges

- [acldefault did not quote the owner's name](bugs/acldefault_omits_quotes.md)
- [The audit log omitted names and refusals](bugs/audit_log_omits_names_and_refusals.md)
- [The manual's commands showed the administrator's password](bugs/bench_shows_password_to_other_users.md)
- [A deposed writer ignored its successor's REVOKE](bugs/deposed_writer_ignores_revoke.md)
- [A dump did not restore after a table's owner was created again](bugs/dump_fails_after_owner_is_recreated.md)
- [A referential action ran a table's expressions with the caller's privileges](bugs/foreign_key_action_runs_as_caller.md)
- [A former owner kept an earlier grant](bugs/former_owner_keeps_privileges.md)
- [A new user got the access of a removed user of its name](bugs/recreated_user_regains_grants.md)
- [Users could be named public and none](bugs/reserved_user_names_are_accepted.md)
- [REVOKE did not reach a REPEATABLE READ transaction on a replica](bugs/revoke_ignored_in_replica_transaction.md)
- [Statements skipped a schema's privileges](bugs/schema_privileges_are_not_checked.md)
- [SET ROLE kept access to other sessions](bugs/set_role_keeps_access_to_sessions.md)
- [A GRANT that never committed let a user read a table](bugs/undurable_role_grant_permits_read.md)

### Repair and membership

- [`hexad copy replace` waited for an abandoned move](bugs/abandoned_move_blocks_copy_replace.md)
- [In a site outage, a crash loop restarts the move off its node](bugs/crash_loop_restarts_move_in_site_outage.md)
- [A node that crashed after every start kept its copies](bugs/crash_looping_node_is_never_replaced.md)
- [A past delivery fault delayed repairs for minutes](bugs/delivery_backoff_delays_repair.md)
- [A delivery fault of the only spare node blocked an urgent repair](bugs/delivery_fault_blocks_urgent_repair.md)
- [A drain kept writes refused, and the status did not name it](bugs/drain_blocks_urgent_repair.md)
- [A drain did not move the learner of an urgent repair](bugs/drain_does_not_move_urgent_learner.md)
- [No log voter was rebuilt between a drain of all log nodes and its switchover](bugs/draining_log_segment_is_not_rebuilt.md)
- [A successor ignored the log-only voters that cover a stalled node](bugs/failover_ignores_log_only_cover.md)
- [Without a controller, INSERTs fail with 53100 while the status says "Writes accepted"](bugs/growth_waits_for_controller.md)
- [A controller behind an MTU fault never finishes a repair](bugs/mtu_fault_at_controller_prevents_repair.md)
- [The controller stopped writes when a node failed while a site caught up](bugs/node_failure_during_catch_up_stops_writes.md)
- [A node that answered polls but received no redo was never replaced](bugs/node_with_mtu_fault_is_never_replaced.md)
- [A paced materialization delayed a returning node](bugs/paced_job_delays_catch_up.md)
- [Rebalancing undid `hexad copy replace`](bugs/rebalancing_undoes_copy_replace.md)
- [A rebooted log-only voter blocked repair and writes](bugs/rebooted_log_only_voter_blocks_repair.md)
- [A recovery waited for a quorum of a membership that repair had replaced](bugs/recovery_waits_on_replaced_membership.md)
- [With a site down, moving a stalling node's copy removed its cover](bugs/repeated_stalls_remove_log_only_voters.md)
- [`declare-lost` took a dead node for running while another answered at its address](bugs/reused_address_prevents_declare_lost.md)
- [A dead node counted as up while another node listened on its address](bugs/reused_address_prevents_repair.md)
- [A site that returns under load can need over 120 s to catch up](bugs/site_catch_up_exceeds_limit.md)
- [With log nodes and a site down, a slow data node blocked all writes](bugs/slow_data_node_blocks_writes_in_outage.md)
- [One slow source delayed every repair](bugs/slow_source_delays_repair.md)
- [A snapshot pauses a node's catch-up, which counts as a delivery fault (open)](bugs/snapshot_causes_false_delivery_fault.md)
- [A learner that could not fill was never replaced](bugs/stalled_learner_blocks_repair.md)
- [A log learner that could not fill blocked the rebuild](bugs/stalled_log_learner_blocks_rebuild.md)
- [The writer kept a node's stream at its former address](bugs/swapped_addresses_stop_writes.md)
- [A controller's takeover was not logged if etcd's reply was lost](bugs/takeover_with_lost_reply_is_not_logged.md)
- [A chunk that no peer could deliver kept a new copy filling](bugs/unfetchable_tail_blocks_repair.md)
- [A site whose only live node was draining or full got no log-only voters](bugs/unusable_site_gets_no_cover.md)
- [An unused log segment kept a damaged node from starting](bugs/unused_log_segment_blocks_damaged_node.md)
- [An urgent repair preferred a drained node to nodes with log-only copies](bugs/urgent_repair_prefers_drained_node.md)
- [An urgent repair prefers a draining node to one in delivery backoff](bugs/urgent_repair_prefers_draining_node_to_backoff.md)
- [An urgent repair replayed 423 MiB of redo for 16 MiB of pages](bugs/urgent_repair_replays_held_redo.md)
- [A repair that waited for space blocked the urgent move of its site](bugs/waiting_repair_blocks_urgent_move.md)
- [A log segment that still committed was never repaired](bugs/writable_log_segment_is_never_repaired.md)

### SQL and the engine

- [A prepared join returned no rows when an index was created](bugs/added_plan_reads_index_newer_than_snapshot.md)
- [A check with `IN` on an array column could not be restored](bugs/array_in_list_is_printed_as_nested_array.md)
- [ON UPDATE CASCADE changed a GENERATED ALWAYS column](bugs/cascade_changes_generated_always_column.md)
- [A referential action hid a REPEATABLE READ conflict](bugs/cascade_hides_repeatable_read_conflict.md)
- [After a referential action, REPEATABLE READ used stale index entries](bugs/cascade_leaves_stale_index_in_snapshot.md)
- [ON UPDATE CASCADE left an orphan through rounding](bugs/cascade_with_rounding_leaves_orphan.md)
- [Every schema change reloaded the whole catalog](bugs/catalog_reload.md)
- [A REPEATABLE READ transaction read a new index as empty](bugs/checked_table_admits_newer_index.md)
- [A deleted row hid another row with the same key hash](bugs/colliding_key_hides_row_from_update.md)
- [A commit restarted once for each reused page](bugs/commit_restarts_for_each_reused_page.md)
- [A valid commit waited for the cache with no timeout](bugs/commit_waits_for_cache_without_limit.md)
- [Concurrent commits exhausted the data nodes](bugs/concurrent_commits_exhaust_data_nodes.md)
- [A deadlock with CREATE INDEX CONCURRENTLY was not detected](bugs/concurrent_index_deadlock_is_not_detected.md)
- [CREATE INDEX CONCURRENTLY never got its lock](bugs/concurrent_index_never_gets_its_lock.md)
- [CREATE UNIQUE INDEX CONCURRENTLY reported a false duplicate](bugs/concurrent_index_reports_false_duplicate.md)
- [A concurrent build refused valid rows with long keys](bugs/concurrent_unique_index_refuses_long_keys.md)
- [A condition was pushed below `EXCEPT`](bugs/condition_is_pushed_below_except.md)
- [COPY removed U+FEFF from a dump's first value](bugs/copy_drops_leading_u_feff.md)
- [A COPY error named the wrong line](bugs/copy_error_names_wrong_line.md)
- [COPY stored zero for a number in an interval column with fields](bugs/copy_ignores_interval_fields.md)
- [COPY changed or dropped three unusual rows](bugs/copy_round_trip_changes_rows.md)
- [COPY stored the byte order mark of a Windows file](bugs/copy_stores_byte_order_mark.md)
- [A restore removed U+FEFF from an enum value](bugs/restore_drops_u_feff_of_enum.md)
- [A string with an unsupported setting or a system column after COMMIT ran its first part](bugs/current_setting_after_commit_runs_half.md)
- [Fetching from a portal over a long IN list took quadratic time](bugs/cursor_over_in_list_takes_quadratic_time.md)
- [A deferred foreign key failed for a row version that no longer existed](bugs/deferred_check_of_replaced_row_fails.md)
- [With a deferred foreign key, a deletion did not exclude new references](bugs/deferred_key_removal_admits_new_references.md)
- [With defer_locks, a wait for a table lock failed with 55P03](bugs/deferred_reference_causes_lock_timeout.md)
- [DELETE skipped a row whose unique key another row had taken](bugs/delete_by_unique_list_skips_row.md)
- [`DISTINCT ON` was applied after a set-returning function](bugs/distinct_on_drops_set_function_rows.md)
- [DROP TABLE ... CASCADE kept a check that compares with the table's regclass](bugs/drop_cascade_keeps_regclass_comparison.md)
- [Dropping a table made another one refuse schema changes and restores](bugs/dropped_regclass_table_blocks_schema_changes.md)
- [pg_dump during a migration lost a column's values](bugs/dump_during_migration_loses_column.md)
- [`EXISTS` evaluated its select list](bugs/exists_evaluates_select_list.md)
- [A guarded condition failed where PostgreSQL returns rows](bugs/filter_order_fails_valid_query.md)
- [Two fixes refused queries that 0.3.0 answered correctly](bugs/fixes_refuse_valid_queries.md)
- [Floats had no -0](bugs/float_has_no_negative_zero.md)
- [FOR UPDATE did not exclude new references](bugs/for_update_admits_new_references.md)
- [A FOR UPDATE portal lost its locks at ROLLBACK TO](bugs/for_update_cursor_loses_locks.md)
- [A FOR UPDATE portal failed after SET TRANSACTION READ ONLY](bugs/for_update_portal_fails_after_read_only.md)
- [A foreign key check read a rewritten table as empty](bugs/foreign_key_check_misses_undurable_rewrite.md)
- [Of two violated foreign keys, the error named another than PostgreSQL](bugs/foreign_key_error_names_other_constraint.md)
- [Deleting a parent failed beside an open change of its child](bugs/foreign_key_fails_instead_of_waiting.md)
- [A cursor WITH HOLD returned rows that were rolled back](bugs/held_cursor_returns_rolled_back_rows.md)
- [A join or a window over a view stored the view's wide inputs](bugs/hoisted_output_buffers_wide_column.md)
- [A correlated subquery on a view stored the view's wide inputs](bugs/hoisted_output_buffers_wide_column_in_subquery.md)
- [`pg_indexes.indexdef` did not quote identifiers](bugs/index_definition_omits_quotes.md)
- [An index on `(a, a)` got another name than in PostgreSQL](bugs/index_name_with_repeated_column.md)
- [Widening an interval column changed its default](bugs/interval_default_changes_with_column_type.md)
- [An unfinished index kept a row from being corrected](bugs/invalid_index_blocks_row_correction.md)
- [A large COPY waited for readers, and blocked all reads of its table](bugs/large_copy_blocks_readers.md)
- [After a lock wait, LATERAL kept values of the old row version](bugs/lateral_keeps_old_row_after_lock.md)
- [A wait behind a queued table lock was reported as a deadlock](bugs/lock_queue_order_reported_as_deadlock.md)
- [A scan at an old snapshot was slow, and ended in 72000](bugs/long_report.md)
- [After a lock wait, IN (SELECT ...) updated a row that PostgreSQL skips](bugs/membership_test_matches_other_row_after_lock.md)
- [The scale of an indexed min or max is not a bug](bugs/minimum_of_equal_numerics.md)
- [Some nodes kept a removed user in their mirrored records](bugs/mirror_misses_short_lived_user.md)
- [Dates such as `Jan 2-2024` were refused](bugs/mixed_date_separators_refused.md)
- [A sum over a moving frame took quadratic time](bugs/moving_window_frame_takes_quadratic_time.md)
- [Names resolved differently than in PostgreSQL](bugs/name_resolution_differences.md)
- [A nested query overflowed the session's stack](bugs/nested_query_overflows_stack.md)
- [A chain of 66 operators exceeded the limit of 400 levels](bugs/nesting_limit_counts_characters_and_words.md)
- [A new table got an existing table's OID](bugs/new_table_reuses_oid.md)
- [REPEATABLE READ applied a later NOT NULL to its older rows](bugs/not_null_is_applied_to_older_snapshot.md)
- [`NOWAIT` failed while `ON CONFLICT DO NOTHING` examined a row through a unique key](bugs/nowait_fails_on_unique_key_conflict.md)
- [`FOR UPDATE NOWAIT` failed although no transaction kept the row locked](bugs/nowait_fails_on_unlocked_row.md)
- [A one-key write changed a row that was inserted while it waited](bugs/one_key_write_changes_reinserted_row.md)
- [After its own schema change, REPEATABLE READ listed the latest schema](bugs/own_schema_change_hides_snapshot_listing.md)
- [A committed char(n)() value could not be read](bugs/padded_array_is_stored_but_unreadable.md)
- [A moving window frame stored an aggregate state for each row](bugs/peer_frame_stores_state_for_each_row.md)
- [Successful pipelined INSERTs used two sequence values each](bugs/pipelined_insert_skips_sequence_values.md)
- [Planning a long list ignored the statement timeout](bugs/planning_of_long_key_list_ignores_timeout.md)
- [A portal saw writes that followed its Bind](bugs/portal_snapshot_at_first_fetch.md)
- [Parse of a write hung without a write quorum](bugs/prepare_hangs_without_write_quorum.md)
- [A prepared statement reads its enum literal again: no bug](bugs/prepared_enum_literal_is_read_again.md)
- [After a rewrite, a prepared statement caused a false deadlock](bugs/prepared_statement_locks_dropped_tree.md)
- [A printed NULLIF had another type](bugs/printed_nullif_changes_type.md)
- [Many conditions on a view ended the server](bugs/pushed_conditions_overflow_stack.md)
- [`ANY` and `ALL` could not be interrupted](bugs/quantifier_ignores_statement_timeout.md)
- [Stored values depended on the state of the cache](bugs/read_ahead_reorders_side_effects.md)
- [A lock's next holder missed a commit that the previous holder had read](bugs/read_only_lock_holder_hides_commit.md)
- [Refused transactions left their reads to the next one](bugs/refused_transactions_leave_reads.md)
- [RE2's dialect showed through](bugs/regex_dialect_differences.md)
- [Capture groups followed Perl's rules](bugs/regex_groups_follow_other_rules.md)
- [`\Y` split a character](bugs/regex_splits_multibyte_character.md)
- [After a referential action, REPEATABLE READ deleted the wrong rows](bugs/repeatable_read_cascade_mixes_row_versions.md)
- [REPEATABLE READ saw a rewritten and renamed table as empty](bugs/repeatable_read_sees_renamed_table_empty.md)
- [A repeated deferred statement could write to another table](bugs/repeated_statement_writes_other_table.md)
- [A plain query on a replica failed with 0A000 during a migration](bugs/replica_query_fails_during_migration.md)
- [A replica ran a statement at the snapshot of its earlier Parse](bugs/replica_statement_reads_snapshot_of_its_parse.md)
- [pg_restore stopped at expressions that Hexad supports](bugs/restore_refuses_supported_expressions.md)
- [READ COMMITTED failed with 40001 for a deleted row whose key was reused](bugs/reused_key_fails_read_committed_update.md)
- [Reused pages counted twice towards a commit's limit](bugs/reused_pages_count_twice_in_commit_limit.md)
- [ROLLBACK TO closed the wrong portals](bugs/rollback_to_closes_wrong_portals.md)
- [A rolled-back ALTER SEQUENCE left the counter wrapped or out of bounds](bugs/rolled_back_alter_sequence_moves_counter.md)
- [A rolled-back ALTER SEQUENCE repeated values](bugs/rolled_back_alter_sequence_repeats_values.md)
- [After a rolled-back schema change, REPEATABLE READ listed the latest schema](bugs/rolled_back_change_lists_latest_schema.md)
- [A rolled-back migration left an identity column exhausted](bugs/rolled_back_widening_exhausts_sequence.md)
- [A row comparison after a comma was refused](bugs/row_comparison_after_comma_is_refused.md)
- [A schema change stopped all writes that check a foreign key](bugs/schema_change_stalls_foreign_key_writes.md)
- [Common schema changes decoded the whole catalog](bugs/schema_changes_decode_whole_catalog.md)
- [A queue for a table lock paused all commits](bugs/schema_lock_queue_pause.md)
- [The owner of a schema could not drop another role's object in it](bugs/schema_owner_cannot_drop_objects.md)
- [A schema change read every open portal into memory](bugs/schema_statement_buffers_cursor.md)
- [A schema's rename or drop missed a renamed object](bugs/schema_statement_misses_renamed_table.md)
- [Settings and feature names differed from PostgreSQL's](bugs/session_statement_differences.md)
- [SET CONSTRAINTS took the transaction's snapshot](bugs/set_constraints_takes_snapshot.md)
- [`SET LOCAL` warned in a query string of several statements](bugs/set_local_warns_in_query_string.md)
- [A generated constant took the value of a later literal](bugs/shared_parse_tree_misreads_literal.md)
- [Dates, time zones and settings were silently read as other values](bugs/small_differences_from_postgresql.md)
- [Four unlisted differences from PostgreSQL](bugs/small_sql_differences.md)
- [A statement took its snapshot only after its upsert had waited](bugs/snapshot_is_taken_after_upsert_waits.md)
- [A speculative read of a reused page could crash the writer](bugs/speculative_read_decodes_reused_page.md)
- [A stalled relay delays reads by up to 0.5 s](bugs/stalled_relay_delays_reads.md)
- [A statement that waited for a schema change used the old schema](bugs/statement_planned_before_table_lock.md)
- [statement_timeout did not count parsing and planning](bugs/statement_timeout_ignores_planning.md)
- [A view's outputs failed for rows that the query discards](bugs/subquery_output_fails_for_discarded_row.md)
- [A commit under an exclusive table lock was invisible to the next lock holder](bugs/table_lock_holder_commit_is_invisible.md)
- [A read that had waited for LOCK TABLE did not see the holder's commit](bugs/table_lock_waiter_reads_stale_rows.md)
- [A shared parse tree kept another query's timestamp precision](bugs/timestamp_precision_from_cached_statement.md)
- [TRUNCATE with pending foreign key checks: no bug](bugs/truncate_with_pending_checks.md)
- [A change of type kept an operator class](bugs/type_change_keeps_operator_class.md)
- [`DATE $1` was accepted](bugs/typed_parameter_syntax_is_accepted.md)
- [A schema change without its quorum blocks every read on the writer](bugs/undurable_schema_change_blocks_all_reads.md)
- [An undurable schema change held the reads of every table](bugs/undurable_schema_change_blocks_all_reads.md)
- [Seven unlisted differences](bugs/unlisted_query_differences.md)
- [Eight rare statements differed from PostgreSQL](bugs/unlisted_sql_differences.md)
- [An unrelated schema change moved a prepared statement's timestamp](bugs/unrelated_change_reads_literal_again.md)
- [Other tables' schema changes hung a large statement and its thread](bugs/unrelated_schema_changes_hang_large_statement.md)
- [An unsupported statement after COMMIT left half of a query string committed](bugs/unsupported_command_after_commit_runs_half.md)
- [A 0A000 for a stored value follows an earlier COMMIT](bugs/unsupported_value_after_commit_runs_half.md)
- [A write with IN (SELECT ...) stored its whole table](bugs/update_with_in_subquery_hashes_whole_table.md)
- [After the upgrade, a view with a computed pattern failed](bugs/upgrade_breaks_view_with_computed_regex.md)
- [After the upgrade, an index on a cast from text to time was stale](bugs/upgrade_changes_time_cast_in_index.md)
- [After the upgrade, an index on a regular expression missed rows](bugs/upgrade_leaves_regex_index_stale.md)
- [After the upgrade, an index on AT TIME ZONE could be stale](bugs/upgrade_leaves_time_zone_index_stale.md)
- [After the upgrade, stored checks and views with a common pattern failed](bugs/upgrade_rejects_stored_regex.md)
- [An upsert changed a row that its statement had already written](bugs/upsert_changes_row_written_by_same_statement.md)
- [VALIDATE CONSTRAINT accepted a violated foreign key](bugs/validate_foreign_key_misses_moved_row.md)
- [VALIDATE CONSTRAINT accepted a table with an orphan](bugs/validate_misses_moved_orphan.md)
- [A view failed or lost its rows after a rename or an added column](bugs/view_breaks_after_rename_or_new_column.md)
- [A view's date moved by a day if the literal was also a timestamptz](bugs/view_literal_with_two_types.md)
- [A volatile output that is also a sort key ran twice](bugs/volatile_sort_key_evaluated_twice.md)
- [A subquery with a volatile function counted as stable](bugs/volatile_subquery_is_treated_as_stable.md)
- [A statement with hexad_wait_for_lsn read dropped trees as empty](bugs/wait_for_lsn_keeps_outdated_plan.md)
- [Widening a column gave its stored check the new regular expression rules](bugs/widening_changes_stored_regex_check.md)
- [Widening a column left rows that violate a check](bugs/widening_skips_check_validation.md)
- [Writers outpaced CREATE INDEX CONCURRENTLY](bugs/writers_outpace_concurrent_index.md)
- [A write in WITH could skip all foreign keys](bugs/writing_cte_portal_skips_foreign_keys.md)
- [A bound write in WITH ignored later schema changes of its session](bugs/writing_cte_portal_uses_stale_table.md)
- [The system views and error fields gave wrong metadata](bugs/wrong_metadata.md)

### Status and verification

- [A replica without a writer had no lag metric](bugs/detached_replica_has_no_lag_metric.md)
- [`hexad verify` did not end while a copy created files faster than they were checked](bugs/file_check_follows_new_files.md)
- [`status --wait` passed between the crashes of a controller](bugs/healthy_while_controller_crashes.md)
- [The status passed while moved nodes ran on their former hosts](bugs/healthy_while_nodes_run_on_former_hosts.md)
- [`status --wait` passed while a site was far behind](bugs/healthy_while_site_lags.md)
- [`status --wait` passed although an added node had never replied](bugs/healthy_without_added_node.md)
- [`verify --resume` printed OK although its checkpoint listed damage](bugs/old_writer_drops_checkpoint_damage.md)
- [The status page was green while a copy's lag was unknown](bugs/page_is_green_while_lag_is_unknown.md)
- [The status page is green while an added node has never started](bugs/page_is_green_without_added_node.md)
- [The status page hid failures and showed figures that were not measured](bugs/page_is_green_without_spare_processes.md)
- [A resumed controller showed its old state as green](bugs/resumed_controller_shows_old_state.md)
- [`verify --resume` printed OK although the run had found a damaged page](bugs/resumed_verification_loses_damage_report.md)
- [Status promised a writer within seconds while claims were delayed](bugs/status_hides_claim_delay.md)
- [Status named running etcd members and exhausted copies wrongly, and no alert showed a crash loop](bugs/status_misreports_members_and_copies.md)
- [Status named a dead controller as the active one](bugs/status_names_dead_controller.md)
- [`hexad status` did not name the certificate error of a storage node](bugs/status_omits_certificate_error_of_node.md)
- [`status --wait` passed with crashing controllers, and status hid a rebuild without disk space](bugs/status_omits_controllers_and_rebuilds.md)
- [`hexad status` omitted why a node's former host refuses to start](bugs/status_omits_refusal_of_moved_node.md)
- [`hexad status` reported an outage when a certificate was refused](bugs/status_reports_outage_for_revoked_admin.md)
- [`hexad status` could report that writes are accepted, with no writer](bugs/status_writable_without_writer.md)
- [With log nodes, `hexad verify` replaced an expired snapshot with another expired one](bugs/verification_renews_expired_snapshot.md)
- [`hexad verify` blamed a healthy node after its connection was dropped silently](bugs/verify_fails_after_dropped_connections.md)
- [`hexad verify` hung for 30 s and failed when a copy moved](bugs/verify_fails_when_a_copy_moves.md)
- [`verify` hung on a paused writer, and forgot damage when it was resumed](bugs/verify_interruptions.md)
- [`hexad verify` passed while a copy's files were damaged](bugs/verify_misses_damaged_files.md)
- [hexad verify skipped log nodes](bugs/verify_skips_log_nodes.md)

### Tests and the manual

- [What was tried for each known issue of release 0.2.1](bugs/attempts_at_known_issues.md)
- [The backup's checker excused too much after a wrong clock](bugs/clock_skew_exemption_is_too_broad.md)
- [Three simulator seeds that fail](bugs/failing_simulator_seeds.md)
- [Random query seeds 111 and 116 differed from PostgreSQL](bugs/postgres_fails_min_with_ties.md)
- [The simulator's shadow log missed a cut, and reported a correct page as wrong](bugs/shadow_log_misses_cut_before_etcd_loss.md)
- [The simulator's fault budget omitted the nodes that an episode declared lost](bugs/fault_budget_omits_declared_loss.md)
- [Loosened checks and unreliable tests](bugs/loosened_checks.md)
- [The manual contradicted itself](bugs/manual_contradictions.md)
- [Two simulated tests passed only for some seeds](bugs/seed_dependent_controller_tests.md)
- [The simulator's phase without faults began during a switchover](bugs/simulator_ignores_pending_switchover.md)

### WAL, page files and old disks

- [An accepted loss of commits could cut a transaction at the end of a delta file](bugs/accepted_cut_at_delta_end.md)
- [An accepted loss of commits failed every copy of a segment](bugs/accepted_loss_fails_copies.md)
- [After a gap in the backup, further gaps followed for as long as the load lasted](bugs/backup_gaps_repeat.md)
- [`declare-lost` lost a commit that was in damaged last WAL groups](bugs/damaged_wal_tail.md)
- [A site that returned under load never caught up](bugs/detached_chunks_block_catch_up.md)
- [After a downgrade and an upgrade, a start skipped an acknowledged chunk](bugs/downgrade_lets_start_skip_acknowledged_chunk.md)
- [Hedged reads of a slow etcd caused a storm of TLS handshakes](bugs/etcd_hedges_cause_handshake_storm.md)
- [Expired snapshots prevented all pinning](bugs/expired_snapshots_prevent_pinning.md)
- [With log nodes, a gap in the backup was not filled](bugs/gap_filler_misses_last_chunk.md)
- [One lost block write removed acknowledged commits from all six copies](bugs/lost_block_write_loses_commit.md)
- [Damage in materialized WAL groups went unnoticed, and the volume did not open after a restart](bugs/obsolete_wal_damage_loses_volume.md)
- [WAL damage that accumulated under 0.2.0 still loses a directory at the upgrade](bugs/obsolete_wal_damage_survives_upgrade.md)
- [A short-lived program could never become the writer again](bugs/page_store_locks_itself_out.md)
- [Idle snapshots blocked commits](bugs/pinned_snapshots_block_commits.md)
- [A node exited when it recycled a WAL file that had been removed](bugs/removed_retained_wal_ends_node.md)
- [A repaired page file kept its damaged index, and its copy failed at the next start](bugs/repaired_page_file_fails_at_restart.md)
- [A writer that outlived a restore of every disk made the intact log unusable](bugs/restore_under_running_writer.md)
- [A restored cluster was refused, and nothing said what opens it](bugs/restored_backup_is_refused.md)
- [Three restored disks, or `declare-lost` after a restore, lost commits silently](bugs/restored_disks_lose_commits_silently.md)
- [A removed node could wait at its start for good](bugs/revoked_node_waits_at_start.md)
- [A second start retired a directory for WAL damage that the first had skipped](bugs/second_start_retires_disk_for_skipped_wal_damage.md)
- [A short stall gave a pinned snapshot 72000](bugs/short_stall_expires_pinned_snapshot.md)
- [With log nodes, a snapshot could lack records, and a restore had a wrong page](bugs/snapshot_lacks_records_below_readable_lsn.md)
- [A returning node repeated its transfer for as long as the load lasted](bugs/trimmed_chunks_repeat_transfer.md)
- [A verified restored disk can count as damaged](bugs/verified_restored_disk_counts_as_damaged.md)
- [A restored disk counted as damaged after it was verified](bugs/verified_restored_disk_is_refused_later.md)
- [A void VDL blocks the recovery after an accepted loss](bugs/void_vdl_blocks_recovery.md)
- [A WAL file of 2 GiB ended its node, and then every start](bugs/wal_file_of_2_gib_blocks_start.md)

### Writer, replicas and the volume library

- [With log nodes, a replica could read an outdated page after a failover](bugs/indexed_page_skips_data_chunks.md)
- [A prefetch hint could suspend while it used a shared plan](bugs/hint_suspends_in_shared_plan.md)
- [A query that read a sequence as a table could use its freed definition](bugs/plan_outlives_sequence_definition.md)
- [A shared query that named a table twice failed after any schema change](bugs/repeated_table_fails_shared_plan.md)
- [A replica that cannot read etcd cannot read a new segment](bugs/replica_needs_etcd_for_new_segment.md)
- [A recovery began to use a log segment that had no read quorum](bugs/log_segment_used_without_read_quorum.md)
- [An etcd election restarted the writer's timeout](bugs/etcd_election_restarts_writer_timeout.md)
- [With log nodes, a failover under load made every copy gossip](bugs/failover_causes_gossip_storm.md)
- [A controller or server that returned did not report lost commits](bugs/returning_process_hides_lost_commits.md)
- [`hexad status` omitted a loss that only a standby controller knew of](bugs/standby_controller_loss_is_not_in_status.md)
- [A site's return starved the writer with TLS handshakes](bugs/site_return_starves_writer.md)
- [A paced copy held the durable point until writes stopped](bugs/paced_copy_holds_durable_point.md)
- [Writes are refused for 0.1 s when a node stalls for over 15 s in a site outage](bugs/replacement_in_outage_refuses_writes.md)
- [The simulator exceeded its fault budget after a temporary directory](bugs/fault_budget_misses_destroyed_directory.md)
- [A TLS handshake that timed out in its queue counted as a reset](bugs/queued_handshake_timeout_counts_as_reset.md)
- [Stalled nodes refused or paused writes during a site outage, despite the log segment](bugs/stall_refuses_writes_as_site_fails_or_returns.md)
- [A segment that no controller announced blocked failover](bugs/unannounced_segment_blocks_failover.md)
- [A deposed writer aborted if a TLS handshake began while it restarted](bugs/deposed_writer_aborts_during_restart.md)
- [A deposed writer answered `hexad_last_commit_lsn()` as a replica](bugs/deposed_writer_answers_as_replica.md)
- [The volume library reported a discarded commit as durable](bugs/discarded_commit_reported_durable.md)
- [A replica without etcd reported a discarded commit as durable](bugs/forwarded_replica_reports_discarded_commit_durable.md)
- [Concurrent bulk commits evicted each other's pages](bugs/bulk_commits_evict_each_other.md)
- [Under a load beyond the cache, a commit of 20,000 rows took 30 s](bugs/large_commit_reloads_its_leaves.md)
- [Small commits queued to pin their pages, and failed with 53200](bugs/small_commits_queue_to_pin_pages.md)
- [Large commits hid a failed forwarder](bugs/large_commits_hide_failed_forwarder.md)
- [`lease_reads` returned stale rows](bugs/lease_reads_return_stale_rows.md)
- [After an accepted loss, an open snapshot read pages of the opened log](bugs/void_snapshot_reads_opened_log.md)
- [The volume library crashed on invalid calls, or accepted them](bugs/library_accepted_invalid_calls.md)
- [The volume library could not be linked into a shared object](bugs/library_not_position_independent.md)
- [A blocked writer behind an MTU fault never sees the switchover request](bugs/mtu_fault_hides_switchover_from_writer.md)
- [One idle snapshot on a replica made the writer's cache misses hundreds of times slower](bugs/old_snapshot_stalls_writer_reads.md)
- [Under overload, commits with a short timeout can all time out](bugs/overload_times_out_every_commit.md)
- [The end of a snapshot overloaded all nodes, and writes were refused](bugs/overloaded_nodes_stall_commits.md)
- [The page read timeout added up over the queries that waited for one page](bugs/page_read_timeout_accumulates.md)
- [A paused library replica cannot read at the positions that it is given](bugs/paused_replica_cannot_read_delivered_position.md)
- [A transaction that spanned a promotion read stale rows after the deposition](bugs/promoted_session_reads_after_deposition.md)
- [Under REPEATABLE READ, a deposed writer ended a pool's reset query with 08007](bugs/repeatable_read_reset_gets_unknown_outcome.md)
- [Servers deposed each other while commits waited for a site to catch up](bugs/second_outage_deposes_servers_in_turn.md)
- [Stalled distribution caused a switchover, and its large log tail deposed every successor](bugs/large_log_tail_deposes_successors.md)
- [A pause of 4 s expires a replica's snapshots](bugs/short_pause_expires_replica_snapshot.md)
- [A large commit on slow links refused all writes](bugs/slow_link_blocks_large_commit.md)
- [On a slow link, one large commit stopped a replica](bugs/slow_link_freezes_replica.md)
- [Of two concurrent switchovers, one only timed out](bugs/superseded_switchover_waits_for_timeout.md)
- [A switchover succeeded and kept the drained log nodes in use](bugs/switchover_keeps_drained_log_nodes.md)
- [After an unknown outcome, a read showed the row as absent, and it committed later](bugs/unknown_outcome_changes_after_read.md)
- [`hexad_wait_for_lsn` blocked its thread on a deposed writer](bugs/wait_for_lsn_spins_on_deposed_writer.md)

### etcd

- [A jump of the writer's clock deposed it while etcd was down](bugs/clock_jump_without_etcd_deposes_writer.md)
- [`init` accepted a renamed site, and a file without a lost site's etcd members](bugs/cluster_file_contradicts_etcd.md)
- [Commits made while etcd was down vanished in a restore of three disks](bugs/commits_during_etcd_outage_vanish_silently.md)
- [Concurrent member replacements removed etcd's majority](bugs/concurrent_member_replace_stops_etcd.md)
- [Two members with a damaged database kept etcd down after a power loss](bugs/damaged_etcd_database_blocks_start.md)
- [Some damage to an etcd member's files was not detected](bugs/damaged_older_etcd_log_blocks_start.md)
- [No alert fired for an etcd member's expiring certificate](bugs/etcd_certificate_expiry_has_no_alert.md)
- [Commits stopped when etcd failed during a membership change](bugs/etcd_loss_during_repair_stops_commits.md)
- [Documented maintenance of etcd's members stopped etcd or left dead voters](bugs/etcd_member_maintenance.md)
- [A member whose rejoins failed kept the join lock](bugs/failing_rejoin_blocks_member_replace.md)
- [Three failing rejoins delayed a fourth member's by over a minute](bugs/failing_rejoins_starve_first_rejoin.md)
- [A member that had missed the rebuild never rejoined](bugs/former_etcd_member_never_rejoins.md)
- [Members with the former etcd's logs kept the rebuilt one from starting](bugs/former_etcd_members_block_start.md)
- [`member replace` removed a live voter before a dead one, and etcd lost its majority](bugs/member_removal_order.md)
- [Commands refused damaged secrets only after they had changed the cluster](bugs/member_replace_checks_secrets_after_removal.md)
- [Commands from two copies of `admin/` can end etcd's majority](bugs/member_replace_from_two_admin_copies_stops_etcd.md)
- [etcd was never founded if members were added before the first start](bugs/members_added_before_first_start_block_founding.md)
- [An etcd leader behind an MTU fault blocked the failover](bugs/mtu_fault_at_etcd_leader_prevents_failover.md)
- [A member whose log etcd refused exited at every start](bugs/oversized_etcd_frame_is_not_damage.md)
- [An etcd member with a new peer port never caught up after a long stop](bugs/peer_port_change_after_downtime.md)
- [One stalled or unresolvable etcd member kept another from rejoining](bugs/rejoin_depends_on_every_member.md)
- [An etcd member never served if its marker directory was removed while it waited for a majority](bugs/removed_marker_disables_waiting_member.md)
- [Every etcd member exited when its marker directory was removed](bugs/removed_marker_stops_etcd.md)
- [After a restore of etcd, the target of an abandoned move stops the listed server](bugs/restored_etcd_forgets_reverted_move.md)
- [After a restore of etcd, running servers missed membership changes](bugs/restored_etcd_loses_commit.md)
- [An etcd member with a revoked certificate kept its vote](bugs/revoked_member_keeps_voting.md)
- [A rolling change of etcd's `port` cut every running process off from etcd](bugs/rolling_etcd_port_change.md)
- [Outdated records of etcd's members cut processes off, and readmitted a replaced member](bugs/stale_member_records.md)
- [An etcd member with a stalled disk counted as healthy, and kept the others from starting](bugs/stalled_etcd_member_blocks_restart.md)
- [Two failing rejoins made `hexad member replace` time out](bugs/two_failing_rejoins_block_member_replace.md)
- [An etcd member voted with a shortened log](bugs/zeroed_etcd_log_header_loses_commit.md)
