hexad_add_test(storage_test
  SOURCES gossip_test.cc redo_index_test.cc storage_node_test.cc test_cluster.cc wal_test.cc
  LIBRARIES hexad_storage hexad_simulation)
