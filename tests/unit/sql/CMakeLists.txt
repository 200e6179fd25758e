add_subdirectory(types)

hexad_add_test(sql_test
  SOURCES access_path_test.cc parser_test.cc schema_test.cc session_test.cc sql_fixture.cc
  LIBRARIES hexad_sql hexad_memory_volume hexad_simulation absl::leak_check)
