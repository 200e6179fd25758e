hexad_add_test(simulated_backup_test
  SOURCES archived_cluster.cc archiver_test.cc random_faults_test.cc restore_test.cc restored_cluster.cc
    rollback_test.cc
  LIBRARIES hexad_backup_service hexad_simulated_cluster)
