find_package(prometheus-cpp REQUIRED)
pkg_check_modules(URING REQUIRED IMPORTED_TARGET liburing)

hexad_add_library(runtime
  SOURCES
    authenticator.cc
    backoff.cc
    certificates.cc
    check.cc
    disk.cc
    event_loop.cc
    fiber.cc
    fiber_context.cc
    fiber_stack.cc
    heap_arena.cc
    http.cc
    huge_pages.cc
    latency_histogram.cc
    metrics.cc
    polling_hints.cc
    stack_switch.cc
    synchronization.cc
    system_environment.cc
    host/files.cc
    host/machine.cc
    host/memory_holder.cc
    host/progress.cc
    host/sockets.cc
    host/subprocess.cc
    host/units.cc
    system/address_resolver.cc
    system/blocking_pool.cc
    system/boot_directory.cc
    system/client_session_set.cc
    system/disk_executor.cc
    system/file_descriptor.cc
    system/log_sink.cc
    system/openssl_support.cc
    system/socket.cc
    system/system_disk.cc
    system/system_event_loop.cc
    system/system_file.cc
    system/system_network.cc
    system/thread_start.cc
    system/time_slice.cc
    system/timer_queue.cc
    system/tls_authenticator.cc
    system/tls_context.cc
    system/tls_session.cc
    system/unix_socket_network.cc
  LIBRARIES absl::any_invocable absl::btree absl::flat_hash_map absl::flat_hash_set absl::inlined_vector absl::status
            absl::statusor absl::strings Boost::context fmt::fmt OpenSSL::SSL spdlog::spdlog Threads::Threads)
target_link_libraries(hexad_runtime PRIVATE PkgConfig::URING prometheus-cpp::core)
