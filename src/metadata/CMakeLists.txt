hexad_add_library(metadata
  SOURCES
    cluster_store.cc
    etcd_authorization.cc
    etcd_client.cc
    etcd_gateway.cc
    history.cc
    host_records.cc
    node_records.cc
    run_records.cc
    revocations.cc
    user_records.cc
    volume_reader.cc
  PROTOS records.proto
  LIBRARIES hexad_rpc)
target_link_libraries(hexad_metadata PRIVATE nlohmann_json::nlohmann_json)
