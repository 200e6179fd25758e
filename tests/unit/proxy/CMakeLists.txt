hexad_add_test(proxy_test
  SOURCES client_startup_test.cc link_pool_test.cc
  LIBRARIES hexad_proxy hexad_server_test_support hexad_simulation)
