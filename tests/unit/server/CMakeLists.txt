add_library(hexad_server_test_support STATIC memory_database.cc test_client.cc)
target_link_libraries(hexad_server_test_support PUBLIC hexad_server hexad_memory_volume)

add_executable(memory_server memory_server.cc)
target_link_libraries(memory_server PRIVATE hexad_server_test_support)

hexad_add_test(server_test
  SOURCES commit_outcome_test.cc connection_limits_test.cc deferred_statements_test.cc held_output_test.cc login_test.cc login_throttle_test.cc loop_balancer_test.cc protocol_test.cc
          scram_test.cc user_removal_test.cc
  LIBRARIES hexad_server_test_support hexad_simulation)

hexad_add_test(read_rounds_test
  SOURCES read_rounds_test.cc
  LIBRARIES hexad_server_test_support hexad_sql_fixture)
hexad_add_known_issues(read_rounds_test LongLockWaitReadsLeavesUnderRowLocks)
