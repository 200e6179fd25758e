find_package(CURL 7.88 REQUIRED)

# The format, which the fuzzers link alone.
hexad_add_library(backup
  SOURCES catalog.cc restorable_ranges.cc format/backup_key.cc format/sealed_object.cc format/sorted_run.cc
  PROTOS archive.proto
  LIBRARIES hexad_metadata absl::strings absl::time OpenSSL::Crypto PkgConfig::LZ4)

hexad_add_library(backup_service
  SOURCES
    archive.cc
    cluster_view.cc
    node_job.cc
    node_service.cc
    archiver/archiver.cc
    archiver/gap_filler.cc
    archiver/garbage_collector.cc
    archiver/log_encoder.cc
    archiver/log_follower.cc
    archiver/log_merger.cc
    archiver/log_spool.cc
    archiver/snapshot_scheduler.cc
    archiver/store_monitor.cc
    archiver/user_history.cc
    restore/archive_verifier.cc
    restore/restore_coordinator.cc
    restore/restore_target.cc
    restore/segment_replay.cc
    store/directory_store.cc
    store/s3_client.cc
    store/s3_credentials.cc
    store/s3_signature.cc
    store/s3_store.cc
    store/store_location.cc
    store/timed_store.cc
  LIBRARIES hexad_backup hexad_storage hexad_volume)
target_link_libraries(hexad_backup_service PRIVATE CURL::libcurl)
