hexad_add_test(config_test
  SOURCES
    cluster_config_test.cc
    cluster_directory_test.cc
  LIBRARIES hexad_config)
