hexad_add_test(daemon_test
  SOURCES
    status_report_test.cc
  LIBRARIES hexad_daemon)
