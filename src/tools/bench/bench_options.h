#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "runtime/clock.h"

namespace hexad::bench {

enum class Distribution { kZipf, kUniform };
enum class VerifyMode { kAuto, kScan, kLookup };

// bench_command.cc describes each field.
struct BenchOptions {
  std::string dsn;
  double row_changes_per_second = 0;  // Zero: closed loop.
  int duration_seconds = 30;
  int warmup_seconds = 2;
  bool print_json = false;

  size_t connection_count = 512;
  size_t thread_count = 1;
  size_t pipeline_depth = 1;
  bool interactive = false;
  int send_interval_microseconds = 0;  // Zero: each request is sent at once.
  int stall_timeout_seconds = 5;
  int recovery_timeout_seconds = 60;

  uint64_t seed = 0;
  int64_t account_count = 1'000'000;
  Distribution distribution = Distribution::kZipf;
  int64_t initial_entry_count = 0;
  size_t load_connection_count = 8;
  bool skip_load = false;
  VerifyMode verify_mode = VerifyMode::kAuto;
  bool skip_verification = false;
  bool fixed_memo = false;
  bool hot_account = false;
  bool idempotency_index = false;
  bool foreign_key = false;
  uint64_t live_entry_count = 0;  // Zero: nothing is deleted.

  // Set if several processes share the tables in one run.
  size_t generator_index = 0;
  size_t generator_count = 1;
  int64_t first_transfer_id = 0;  // Zero: above those of the existing entries.

  uint32_t batch_row_count = 0;  // Zero: no batch transactions.
  double batches_per_second = 1;

  std::vector<std::string> read_dsns;
  double reads_per_second = 10'000;
  size_t read_connection_count = 16;
};

}  // namespace hexad::bench
