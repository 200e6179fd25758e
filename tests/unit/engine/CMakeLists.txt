add_library(hexad_memory_volume STATIC memory_volume.cc)
target_include_directories(hexad_memory_volume PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(hexad_memory_volume PUBLIC hexad_protocol)

hexad_add_test(engine_test
  SOURCES
    page_traffic_known_issues_test.cc
    test_database.cc
    btree/batch_descender_test.cc
    btree/commit_waits_test.cc
    btree/node_edits_test.cc
    btree/scan_read_ahead_test.cc
    bulk/bulk_load_test.cc
    bulk/concurrent_load_test.cc
    cache/cell_read_test.cc
    cache/load_throttle_test.cc
    cache/page_allocator_test.cc
    cache/replica_test.cc
    locks/lock_test.cc
    locks/lock_visibility_test.cc
    locks/tree_lock_test.cc
    maintenance/cache_warmer_test.cc
    maintenance/space_test.cc
    transaction/model_test.cc
    transaction/stress_test.cc
    transaction/transaction_test.cc
  LIBRARIES hexad_engine hexad_memory_volume hexad_simulation)
hexad_add_known_issues(engine_test
  IdleSuccessorTransfersPages ReadAheadTransfersUnusedPages VerificationTransfersPages)

add_executable(ledger_benchmark ledger_benchmark.cc)
target_include_directories(ledger_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(ledger_benchmark PRIVATE hexad_engine)
