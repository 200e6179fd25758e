find_package(prometheus-cpp REQUIRED)

hexad_add_library(runtime
  SOURCES check.cc event_loop.cc fiber.cc fiber_context.cc fiber_stack.cc metrics.cc synchronization.cc
  LIBRARIES absl::any_invocable absl::btree absl::flat_hash_map absl::flat_hash_set absl::inlined_vector absl::status
            absl::statusor absl::strings Boost::context fmt::fmt OpenSSL::SSL spdlog::spdlog Threads::Threads)
target_link_libraries(hexad_runtime PRIVATE prometheus-cpp::core)
