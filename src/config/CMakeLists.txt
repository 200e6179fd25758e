find_package(tomlplusplus REQUIRED)

hexad_add_library(config
  SOURCES
    backup_files.cc
    certificate_history.cc
    cluster_config.cc
    cluster_directory.cc
    process_config_reader.cc
    process_directory.cc
    table_reader.cc
  LIBRARIES hexad_backup_service hexad_controller hexad_proxy hexad_server hexad_storage tomlplusplus::tomlplusplus)
