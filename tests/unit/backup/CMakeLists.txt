hexad_add_test(backup_test
  SOURCES sorted_run_test.cc
  LIBRARIES hexad_backup hexad_simulation)
