hexad_add_test(metadata_test
  SOURCES cluster_store_test.cc history_test.cc etcd_authorization_test.cc etcd_client_test.cc ../runtime/test_support.cc
          etcd_gateway_test.cc rebuild_plan_test.cc
  LIBRARIES hexad_metadata_rebuild hexad_simulation)
