hexad_add_test(daemon_test
  SOURCES
    former_members_test.cc
    join_lock_test.cc
    mtu_fault_detector_test.cc
    shared_reads_test.cc
    start_rule_model_test.cc
    status_report_test.cc
    status_wait_test.cc
  LIBRARIES hexad_daemon hexad_simulation)
