hexad_add_test(local_test
  SOURCES
    local_layout_test.cc
    local_process_test.cc
  LIBRARIES hexad_local)
