add_subdirectory(bench)

hexad_add_test(cli_test
  SOURCES cluster_config_test.cc cluster_directory_test.cc local_layout_test.cc local_process_test.cc
          status_report_test.cc units_test.cc
  LIBRARIES hexad_cli)
