hexad_add_test(storage_test
  SOURCES file_remover_test.cc gossip_test.cc redo_block_pool_test.cc redo_index_test.cc storage_node_test.cc
          test_cluster.cc wal_test.cc
  LIBRARIES hexad_storage hexad_simulation)

find_package(benchmark REQUIRED)
add_executable(redo_index_benchmark redo_index_benchmark.cc)
target_link_libraries(redo_index_benchmark PRIVATE hexad_storage benchmark::benchmark_main)
add_executable(page_write_benchmark page_write_benchmark.cc)
target_link_libraries(page_write_benchmark PRIVATE hexad_storage)
add_executable(page_index_benchmark page_index_benchmark.cc)
target_link_libraries(page_index_benchmark PRIVATE ${HEXAD_MIMALLOC} hexad_storage hexad_simulation)
