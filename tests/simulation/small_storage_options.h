#pragma once

#include "storage/storage_options.h"

namespace hexad::storage {

// Tiny files, buffers and periods, so that a short test reaches every path.
inline StorageOptions CreateSmallStorageOptions() {
  StorageOptions options;
  options.redo_memory_bytes = size_t{64} << 10;
  options.max_redo_age = 2s;
  options.max_replay_bytes = size_t{512} << 10;
  options.max_acknowledgement_delay = 50ms;
  options.min_wal_file_bytes = size_t{32} << 10;
  options.max_wal_file_bytes = size_t{128} << 10;
  options.max_delta_bytes = size_t{32} << 10;
  options.max_recycled_wal_files = 2;
  options.wal_fill_bytes_per_second = uint64_t{256} << 10;
  options.max_wal_group_bytes = size_t{32} << 10;
  options.retained_wal_bytes = size_t{128} << 10;
  options.max_page_file_bytes = size_t{32} << 10;
  options.background_write_bytes = size_t{16} << 10;
  options.truncation_step_bytes = size_t{16} << 10;
  options.batch_page_count = 4;
  options.min_detached_read_count = 2;
  options.page_cache_bytes = size_t{512} << 10;
  options.min_admitted_record_count = 2;
  options.min_garbage_bytes = size_t{4} << 10;
  options.max_fetch_bytes = size_t{16} << 10;
  options.max_fetch_chunk_count = 32;
  options.transfer_requests_per_peer = 2;
  options.transfer_page_count = 8;
  options.digest_page_count = 16;
  options.disk_stall_timeout = 500ms;
  options.announcement_timeout = 100ms;
  options.registration_check_period = 1s;
  return options;
}

}  // namespace hexad::storage
