find_package(CLI11 REQUIRED)

hexad_add_library(cli
  SOURCES
    backup_commands.cc
    bench_command.cc
    check_disk_command.cc
    cluster_commands.cc
    commands.cc
    daemon_commands.cc
    declare_lost_command.cc
    heap_options.cc
    local_commands.cc
    member_commands.cc
    metadata_command.cc
    node_commands.cc
    recover_command.cc
    user_commands.cc
    verify_command.cc
  LIBRARIES hexad_bench hexad_local CLI11::CLI11)

add_executable(hexad main.cc)
if(NOT HEXAD_SANITIZER)
  # First, so that its malloc and operator new take precedence. Sanitizers need their own allocator.
  find_library(HEXAD_MIMALLOC mimalloc REQUIRED)
  target_link_libraries(hexad PRIVATE ${HEXAD_MIMALLOC})
  set_source_files_properties(heap_options.cc PROPERTIES COMPILE_DEFINITIONS HEXAD_HAS_MIMALLOC)
endif()
target_link_libraries(hexad PRIVATE hexad_cli)
