hexad_add_test(storage_test
  SOURCES
    copy_exchange_test.cc
    damaged_files_test.cc
    disk_errors_test.cc
    disk_space_test.cc
    fetch_limit_test.cc
    file_remover_test.cc
    invalid_page_test.cc
    low_space_known_issue_test.cc
    log_copy_test.cc
    low_space_test.cc
    node_run_test.cc
    open_file_cache_test.cc
    startup_test.cc
    storage_node_test.cc
    test_cluster.cc
    copy/divergence_test.cc
    copy/redo_block_pool_test.cc
    copy/redo_index_test.cc
    deltas/delta_files_test.cc
    deltas/delta_format_test.cc
    pages/cleaning_test.cc
    pages/match_reuse_test.cc
    pages/page_cache_test.cc
    pages/pinned_pages_test.cc
    repair/gossip_test.cc
    repair/page_transfer_test.cc
    repair/priority_semaphore_test.cc
    repair/slow_disk_catch_up_test.cc
    wal/wal_test.cc
  LIBRARIES hexad_storage hexad_simulation)
hexad_add_known_issues(storage_test
  FilledNodeCannotMaterializeBacklog LowNodeCannotCleanLargePageFiles)
add_test(NAME KnownIssue.TransfersRepeatOnSmallDisk
  COMMAND storage_test --gtest_also_run_disabled_tests --gtest_filter=*AlthoughItExhaustsTheNode)
set_tests_properties(KnownIssue.TransfersRepeatOnSmallDisk PROPERTIES PASS_REGULAR_EXPRESSION "the copy has not caught up")

find_package(benchmark REQUIRED)
add_executable(redo_index_benchmark copy/redo_index_benchmark.cc)
target_link_libraries(redo_index_benchmark PRIVATE hexad_storage benchmark::benchmark_main)
add_executable(page_write_benchmark pages/page_write_benchmark.cc)
target_link_libraries(page_write_benchmark PRIVATE hexad_storage)
add_executable(page_index_benchmark pages/page_index_benchmark.cc)
target_link_libraries(page_index_benchmark PRIVATE ${HEXAD_MIMALLOC} hexad_storage hexad_simulation)
