#include "storage/storage_options.h"

#include <string_view>
#include <utility>

#include "runtime/check.h"
#include "runtime/disk.h"

namespace hexad::storage {

absl::Status ValidateOptions(const StorageOptions& options) {
  constexpr size_t kMaxFileBytes = size_t{512} << 20;
  const std::pair<bool, std::string_view> requirements[] = {
      {!options.name.empty() && !options.site.empty() && !options.address.empty(),
       "name, site and address must be set"},
      {options.redo_memory_bytes >= size_t{4} << 10 && options.redo_memory_bytes <= size_t{16} << 30,
       "redo_memory_bytes must be between 4 KiB and 16 GiB"},
      {options.min_wal_file_bytes >= kDiskBlockBytes && options.min_wal_file_bytes <= options.max_wal_file_bytes,
       "min_wal_file_bytes must be between 4 KiB and max_wal_file_bytes"},
      {options.max_wal_file_bytes <= kMaxFileBytes && options.max_page_file_bytes <= kMaxFileBytes,
       "max_wal_file_bytes and max_page_file_bytes must be at most 512 MiB"},
      {options.background_write_bytes >= kDiskBlockBytes && options.truncation_step_bytes >= kDiskBlockBytes,
       "background_write_bytes and truncation_step_bytes must be at least 4 KiB"},
      {options.batch_page_count > 0 && options.transfer_page_count > 0 && options.digest_page_count > 0 &&
           options.transfer_requests_per_peer > 0 && options.max_fetch_chunk_count > 0 &&
           options.loaded_fetch_chunk_count > 0 && options.min_pages_per_second > 0 &&
           options.max_connection_attempts_per_site > 0,
       "every count must be positive"},
      {options.wal_fill_bytes_per_second > 0, "wal_fill_bytes_per_second must be positive"},
      {options.loaded_transfer_bytes_per_second > 0, "loaded_transfer_bytes_per_second must be positive"},
  };
  for (const auto& [is_met, requirement] : requirements) {
    if (!is_met) return MakeError(absl::StatusCode::kInvalidArgument, "invalid storage options: {}", requirement);
  }
  return absl::OkStatus();
}

StorageOptions CreateSmallStorageOptions() {
  StorageOptions options;
  options.redo_memory_bytes = size_t{64} << 10;
  options.max_redo_age = 2s;
  options.max_replay_bytes = size_t{512} << 10;
  options.max_acknowledgement_delay = 50ms;
  options.min_wal_file_bytes = size_t{32} << 10;
  options.max_wal_file_bytes = size_t{128} << 10;
  options.max_recycled_wal_files = 2;
  options.wal_fill_bytes_per_second = uint64_t{256} << 10;
  options.max_wal_group_bytes = size_t{32} << 10;
  options.retained_wal_bytes = size_t{128} << 10;
  options.max_page_file_bytes = size_t{32} << 10;
  options.background_write_bytes = size_t{16} << 10;
  options.truncation_step_bytes = size_t{16} << 10;
  options.batch_page_count = 4;
  options.min_built_page_record_count = 2;
  options.min_garbage_bytes = size_t{4} << 10;
  options.max_fetch_bytes = size_t{16} << 10;
  options.max_fetch_chunk_count = 32;
  options.transfer_requests_per_peer = 2;
  options.transfer_page_count = 8;
  options.digest_page_count = 16;
  options.disk_stall_timeout = 500ms;
  options.announcement_timeout = 100ms;
  return options;
}

}  // namespace hexad::storage
