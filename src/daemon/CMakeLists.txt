hexad_add_library(daemon
  SOURCES
    access_control.cc
    backup_roles.cc
    crash_counter.cc
    daemon.cc
    host_monitor.cc
    peer_monitor.cc
    admin/backup_setup.cc
    admin/cluster_client.cc
    admin/data_loss.cc
    admin/layout_check.cc
    admin/status_report.cc
    admin/status_text.cc
    admin/status_wait.cc
    admin/storage_survey.cc
    admin/switchover.cc
    etcd/client_port.cc
    etcd/data_check.cc
    etcd/database_file.cc
    etcd/etcd_process.cc
    etcd/join_lock.cc
    etcd/member_identity.cc
    etcd/member_records.cc
    etcd/member_survey.cc
    etcd/mtu_fault_detector.cc
    etcd/raft_log.cc
    etcd/shared_reads.cc
    etcd/start_rule.cc
    etcd/supervisor.cc
  PROTOS etcd/member_state.proto etcd/raft_records.proto
  LIBRARIES hexad_config hexad_metadata_rebuild nlohmann_json::nlohmann_json)
target_compile_definitions(hexad_daemon PUBLIC HEXAD_VERSION="${PROJECT_VERSION}")
