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
           options.max_connection_attempts_per_site > 0 && options.max_transfer_count > 0 &&
           options.max_delta_bytes > 0 && options.max_scrub_period_count > 0 && options.transfer_loop_count > 0,
       "every count must be positive"},
      {options.wal_fill_bytes_per_second > 0, "wal_fill_bytes_per_second must be positive"},
      {options.loaded_transfer_bytes_per_second > 0 && options.min_transfer_bytes_per_second > 0,
       "min_transfer_bytes_per_second and loaded_transfer_bytes_per_second must be positive"},
  };
  for (const auto& [is_met, requirement] : requirements) {
    if (!is_met) return MakeError(absl::StatusCode::kInvalidArgument, "invalid storage options: {}", requirement);
  }
  return absl::OkStatus();
}

}  // namespace hexad::storage
