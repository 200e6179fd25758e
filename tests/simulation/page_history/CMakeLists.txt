hexad_add_test(simulated_page_history_test
  SOURCES ../cluster/scripted_scenario.cc accepted_loss_test.cc lagging_replicas_test.cc log_path_faults_test.cc
          pinned_snapshots_test.cc
  LIBRARIES hexad_simulated_cluster)
