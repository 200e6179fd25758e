hexad_add_test(protocol_test
  SOURCES
    chunk_test.cc
    log_batch_test.cc
    partial_page_test.cc
    quorum_test.cc
    redo_operations_test.cc
  LIBRARIES hexad_protocol hexad_simulation)

find_package(benchmark REQUIRED)
add_executable(distribution_batch_benchmark distribution_batch_benchmark.cc)
target_link_libraries(distribution_batch_benchmark PRIVATE ${HEXAD_MIMALLOC} hexad_protocol benchmark::benchmark_main)
