hexad_add_library(runtime
  SOURCES environment.h
  LIBRARIES absl::any_invocable absl::btree absl::flat_hash_map absl::flat_hash_set absl::inlined_vector absl::status
            absl::statusor absl::strings Boost::context fmt::fmt OpenSSL::SSL spdlog::spdlog Threads::Threads)
