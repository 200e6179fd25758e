hexad_add_test(protocol_test
  SOURCES
    chunk_test.cc
    log_batch_test.cc
    partial_page_test.cc
    quorum_test.cc
    redo_operations_test.cc
  LIBRARIES hexad_protocol hexad_simulation)
