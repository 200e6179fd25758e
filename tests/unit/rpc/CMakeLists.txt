hexad_add_test(rpc_test
  SOURCES
    rpc_test.cc
  LIBRARIES hexad_rpc hexad_simulation)
