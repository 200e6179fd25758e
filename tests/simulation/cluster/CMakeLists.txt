# The production cluster on the simulated Environment.
add_library(hexad_simulated_cluster STATIC
  cluster_operator.cc configuration.cc distribution_checker.cc durability_checker.cc history.cc random_scenario.cc
  checked_volume.cc error_checker.cc shadow_log.cc simulated_cluster.cc workload.cc
  faults/data_faults.cc faults/disk_faults.cc faults/episodes.cc faults/fault_budget.cc faults/fault_context.cc
  faults/fault_schedule.cc faults/network_faults.cc faults/operator_faults.cc faults/process_faults.cc)
target_link_libraries(hexad_simulated_cluster PUBLIC
  hexad_simulation hexad_controller hexad_engine hexad_storage hexad_volume)

add_executable(hexad_simulate simulate_main.cc)
# HEXAD_MIMALLOC is empty in a sanitizer build.
target_link_libraries(hexad_simulate PRIVATE ${HEXAD_MIMALLOC} hexad_simulated_cluster)
# The seeds must also reach the worst cases of the fault model.
add_test(NAME Simulation.FixedSeeds COMMAND hexad_simulate --seeds 200 --jobs 2 --require-probes
  budget.2_old_1_lost engine.uncached_cell_read engine.upgrade_merged fault.most_directories_empty fault.older_etcd
  controller.log_segment_removed controller.log_voter_change storage.distributor_reset volume.distributor_lagged
  hidden_commit.without_writer recovery.applied_tail shadow.changed_partial_frame shadow.retained_frame
  storage.delta_fetched storage.delta_unreadable storage.deltas_materialized storage.held_redo_flushed
  storage.pinned_page_read storage.pinned_pages_loaded
  engine.partial_key_added engine.load_superseded volume.tail_applied_to_cell
  replica.used_prefetched_batch volume.prefetch_report_missed)
add_test(NAME Simulation.NoTornLogBeyondFaultModel COMMAND hexad_simulate --fault-model beyond --seeds 100 --jobs 2
  --require-probes beyond.lost_suffix beyond.stopped recovery.accepted_data_loss)
add_test(NAME Simulation.UnreachedProbeFails
  COMMAND hexad_simulate --fault-model beyond --max-extra-seeds 1 --require-probes no.such_probe)
set_tests_properties(Simulation.UnreachedProbeFails PROPERTIES
  PASS_REGULAR_EXPRESSION "2 runs, 0 failed.*no seed reached the probes no.such_probe")
add_test(NAME Simulation.SeedsReplayExactly COMMAND hexad_simulate --seeds 25 --jobs 2 --check-replay)

add_executable(hexad_site_outage site_outage_main.cc)
target_link_libraries(hexad_site_outage PRIVATE ${HEXAD_MIMALLOC} hexad_simulated_cluster)

hexad_add_test(simulated_cluster_test
  SOURCES learner_space_test.cc library_misuse_test.cc replica_progress_test.cc
          availability_test.cc disk_identity_test.cc durability_hazards_test.cc faults/fault_budget_test.cc history_test.cc read_hazards_test.cc relay_test.cc
          old_disks_test.cc scripted_scenario.cc
          disk_faults_test.cc engine_name_test.cc slow_link_test.cc torn_log_test.cc
          commit_progress_test.cc forwarding_test.cc latency_test.cc cache_survival_test.cc leadership_test.cc storm_test.cc
          claim_delay_test.cc
          damaged_tail_test.cc
          data_loss_test.cc
          node_address_test.cc
          failover_progress_test.cc
          repair_progress_test.cc
          repeated_restore_test.cc
          log_contention_test.cc
          log_distribution_test.cc
          log_only_base_test.cc
          frame_schedule_test.cc
          log_path_test.cc
          log_quorum_test.cc
          log_space_test.cc
          log_recovery_test.cc
          retained_log_test.cc
          outage_pause_test.cc
          long_snapshot_test.cc
          page_outline_test.cc verification_progress_test.cc
          membership_announcement_test.cc
          quorum_known_issues_test.cc volume_known_issues_test.cc
  LIBRARIES hexad_simulated_cluster)
# Expected to fail, in just this way.
add_test(NAME KnownIssue.ConsecutiveShortRunsAreDelayed
  COMMAND simulated_cluster_test --gtest_also_run_disabled_tests --gtest_filter=*ConsecutiveShortRunsAreNotDelayed)
set_tests_properties(KnownIssue.ConsecutiveShortRunsAreDelayed PROPERTIES PASS_REGULAR_EXPRESSION "the last run was delayed")
add_test(NAME KnownIssue.CommitsWaitForEtcdAfterUnreadMembershipChange
  COMMAND simulated_cluster_test --gtest_also_run_disabled_tests --gtest_filter=*AfterNodesGetUnreadChange)
set_tests_properties(KnownIssue.CommitsWaitForEtcdAfterUnreadMembershipChange PROPERTIES
  PASS_REGULAR_EXPRESSION "no commit until etcd returned")
hexad_add_known_issues(simulated_cluster_test
  CommitLargerThanRedoMemoryDelaysOthers FailoverReadsWholeUndistributedLog
  LargeCommitOnSlowLinksDeposesWriter
  LogOnlyVotersDelayWriteRefusal RecoveryNeedsFiveRebootedCopies RecoveryNeedsSevenOfEightVoters
  PausedReplicaCannotReadDeliveredPosition VolumeGrowthWaitsForController
  RepairWaitsForDeclareLostAfterReboots
  ReplicaNeedsEtcdToReadNewSegment RestoredEtcdDelaysFailover
  StallBlocksCommitsBeforeLogOnlyVotersJoin WriterReadNeedsQuorumRound WritesWaitForDeclareLostAfterReboots
  WritesWaitForTransferOfWholeSegment OverloadTimesOutEveryCommit)
