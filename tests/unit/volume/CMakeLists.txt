hexad_add_test(volume_test
  SOURCES
    deferred_chunks_test.cc
    failover/tail_analysis_test.cc
    reader/batch_reader_test.cc
    reader/read_relays_test.cc
    reader/site_selector_test.cc
    reader/slow_nodes_test.cc
    record_table_test.cc
    relay_assignment_test.cc
    replica/forwarding_tree_test.cc
    replica/prefetch_tracker_test.cc
    replica/redo_backlog_test.cc
    tail_index_test.cc
    writer/availability_test.cc
    writer/batch_pacer_test.cc
    writer/durability_tracker_test.cc
    writer/read_point_test.cc
  LIBRARIES hexad_simulation hexad_volume)

add_executable(embedding_host embedding_host.cc)
target_link_libraries(embedding_host PRIVATE hexad_volume)
