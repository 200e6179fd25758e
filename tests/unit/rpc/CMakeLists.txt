hexad_add_test(rpc_test
  SOURCES
    reply_codes_test.cc
    rpc_test.cc
    session_link_test.cc
  LIBRARIES hexad_rpc hexad_simulation)
hexad_add_test(authorization_test
  SOURCES authorization_test.cc ../runtime/test_support.cc
  LIBRARIES hexad_controller hexad_storage)
