hexad_add_library(bench
  SOURCES
    benchmark.cc
    connector.cc
    ledger.cc
    ledger_loader.cc
    ledger_tables.cc
    ledger_verifier.cc
    load_worker.cc
    pipeline.cc
    postgres_connection.cc
    report.cc
    statistics.cc
    table_ownership.cc
    workloads.cc
  LIBRARIES absl::leak_check absl::random_distributions hexad_runtime nlohmann_json::nlohmann_json PkgConfig::LIBPQ)
