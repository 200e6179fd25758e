add_library(hexad_memory_volume STATIC memory_volume.cc)
target_include_directories(hexad_memory_volume PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(hexad_memory_volume PUBLIC hexad_protocol)

hexad_add_test(engine_test
  SOURCES bulk_load_test.cc lock_test.cc model_test.cc redo_operations_test.cc replica_test.cc space_test.cc stress_test.cc
          test_database.cc transaction_test.cc
  LIBRARIES hexad_engine hexad_memory_volume hexad_simulation)

add_executable(ledger_benchmark ledger_benchmark.cc)
target_include_directories(ledger_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(ledger_benchmark PRIVATE hexad_engine)
