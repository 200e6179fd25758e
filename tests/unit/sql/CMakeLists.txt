add_subdirectory(types)

add_library(hexad_sql_fixture STATIC sql_fixture.cc)
target_link_libraries(hexad_sql_fixture PUBLIC hexad_sql hexad_memory_volume hexad_simulation absl::leak_check GTest::gtest)

hexad_add_test(sql_test
  SOURCES access_path_test.cc catalog_test.cc copy_test.cc isolation_test.cc parser_test.cc retained_memory_test.cc schema_test.cc table_lock_test.cc session_test.cc
          intermediate_memory_test.cc live_schema_test.cc query_test.cc shared_plan_test.cc
          catalog_snapshot_test.cc reference_index_test.cc
  LIBRARIES hexad_sql_fixture)

find_package(benchmark REQUIRED)
add_executable(statement_benchmark statement_benchmark.cc)
target_link_libraries(statement_benchmark PRIVATE hexad_sql_fixture benchmark::benchmark)
