hexad_add_library(daemon
  SOURCES
    daemon.cc
    etcd_join_lock.cc
    etcd_member.cc
    admin/cluster_client.cc
    admin/status_report.cc
    admin/status_text.cc
    admin/switchover.cc
  LIBRARIES hexad_config nlohmann_json::nlohmann_json)
target_compile_definitions(hexad_daemon PUBLIC HEXAD_VERSION="${PROJECT_VERSION}")
