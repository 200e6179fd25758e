hexad_add_library(metadata
  SOURCES
    backup_records.cc
    cluster_store.cc
    etcd_authorization.cc
    etcd_client.cc
    etcd_gateway.cc
    generation_store.cc
    history.cc
    host_records.cc
    node_records.cc
    run_records.cc
    revocations.cc
    state_file.cc
    user_records.cc
    volume_reader.cc
  PROTOS rebuild.proto records.proto
  LIBRARIES hexad_rpc)
target_link_libraries(hexad_metadata PRIVATE nlohmann_json::nlohmann_json)

hexad_add_library(metadata_rebuild
  SOURCES rebuild/metadata_rebuild.cc rebuild/rebuild_plan.cc rebuild/rebuild_writer.cc rebuild/record_mirror.cc
  LIBRARIES hexad_metadata)
