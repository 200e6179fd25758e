find_package(CLI11 REQUIRED)
pkg_check_modules(LIBPQ REQUIRED IMPORTED_TARGET libpq)
find_package(tomlplusplus REQUIRED)

add_subdirectory(bench)

hexad_add_library(cli
  SOURCES commands.cc
          admin/cluster_client.cc admin/cluster_commands.cc admin/member_commands.cc admin/node_commands.cc
          admin/status_report.cc admin/status_text.cc admin/switchover.cc admin/user_commands.cc
          common/files.cc common/machine.cc common/progress.cc common/sockets.cc common/subprocess.cc common/units.cc
          config/cluster_config.cc config/cluster_directory.cc config/process_config_reader.cc
          config/process_directory.cc config/table_reader.cc
          daemon/daemon_commands.cc daemon/etcd_join_lock.cc daemon/etcd_member.cc
          local/local_cluster.cc local/local_commands.cc local/local_layout.cc local/local_process.cc local/local_up.cc
          local/port_reservation.cc local/site_network.cc
  LIBRARIES hexad_controller hexad_server hexad_storage CLI11::CLI11 nlohmann_json::nlohmann_json PkgConfig::LIBPQ
            tomlplusplus::tomlplusplus)
target_compile_definitions(hexad_cli PUBLIC HEXAD_VERSION="${PROJECT_VERSION}")

add_executable(hexad main.cc)
if(NOT HEXAD_SANITIZER)
  # First, so that its malloc and operator new take precedence. Sanitizers need their own allocator.
  find_library(HEXAD_MIMALLOC mimalloc REQUIRED)
  target_link_libraries(hexad PRIVATE ${HEXAD_MIMALLOC})
endif()
target_link_libraries(hexad PRIVATE hexad_cli hexad_cli_bench)
