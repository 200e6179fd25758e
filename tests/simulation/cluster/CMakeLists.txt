# The production cluster on the simulated Environment.
add_library(hexad_simulated_cluster STATIC
  cluster_operator.cc configuration.cc durability_checker.cc fault_injector.cc history.cc random_scenario.cc
  simulated_cluster.cc workload.cc
  faults/data_faults.cc faults/disk_faults.cc faults/episodes.cc faults/fault_budget.cc faults/fault_context.cc
  faults/fault_schedule.cc faults/network_faults.cc faults/operator_faults.cc faults/process_faults.cc)
target_link_libraries(hexad_simulated_cluster PUBLIC
  hexad_simulation hexad_controller hexad_engine hexad_storage hexad_volume)

add_executable(hexad_simulate simulate_main.cc)
# HEXAD_MIMALLOC is empty in a sanitizer build.
target_link_libraries(hexad_simulate PRIVATE ${HEXAD_MIMALLOC} hexad_simulated_cluster)
add_test(NAME Simulation.FixedSeeds COMMAND hexad_simulate --seeds 200 --jobs 2)
add_test(NAME Simulation.SeedsReplayExactly COMMAND hexad_simulate --seeds 25 --jobs 2 --check-replay)

add_executable(hexad_site_outage site_outage_main.cc)
target_link_libraries(hexad_site_outage PRIVATE ${HEXAD_MIMALLOC} hexad_simulated_cluster)

hexad_add_test(simulated_cluster_test
  SOURCES availability_test.cc disk_identity_test.cc durability_hazards_test.cc history_test.cc read_hazards_test.cc relay_test.cc
          old_disks_test.cc scripted_scenario.cc
          engine_name_test.cc slow_link_test.cc torn_log_test.cc
          commit_progress_test.cc leadership_test.cc
  LIBRARIES hexad_simulated_cluster)
