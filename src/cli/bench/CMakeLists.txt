find_package(CLI11 REQUIRED)
pkg_check_modules(LIBPQ REQUIRED IMPORTED_TARGET libpq)

hexad_add_library(cli_bench
  SOURCES bench_command.cc benchmark.cc connector.cc ledger.cc ledger_tables.cc ledger_verifier.cc load_worker.cc
          pipeline.cc postgres_connection.cc report.cc statistics.cc workloads.cc
  LIBRARIES absl::leak_check absl::random_distributions CLI11::CLI11 hexad_runtime nlohmann_json::nlohmann_json
            PkgConfig::LIBPQ)
