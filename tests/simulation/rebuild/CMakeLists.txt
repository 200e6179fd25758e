hexad_add_test(simulated_rebuild_test
  SOURCES ../cluster/scripted_scenario.cc overlapping_rebuild_test.cc random_faults_test.cc rebuild_operator.cc rebuild_test.cc
  LIBRARIES hexad_metadata_rebuild hexad_simulated_cluster)
