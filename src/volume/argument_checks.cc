#include "volume/argument_checks.h"

#include "protocol/chunk.h"
#include "protocol/redo_operations.h"
#include "runtime/check.h"

namespace hexad::volume {
namespace {

constexpr absl::StatusCode kInvalidArgument = absl::StatusCode::kInvalidArgument;

absl::Status CheckRecord(const RedoTransaction::Entry& entry, std::string_view operations, uint32_t segment_count,
                         uint32_t pages_per_segment) {
  HEXAD_RETURN_IF_ERROR(CheckPageId(entry.page, segment_count, pages_per_segment));
  if (entry.page == kReservedPage) return absl::InvalidArgumentError("page 0 of segment 0 is kReservedPage");
  if (operations.size() > kMaxRedoOperationBytes) {
    return MakeError(kInvalidArgument, "its operations have {} bytes, and kMaxRedoOperationBytes is {}",
                     operations.size(), kMaxRedoOperationBytes);
  }
  if (!AreOperationsWellFormed(operations)) {
    return MakeError(kInvalidArgument,
                     "an operation on page {} of segment {} is malformed, or exceeds the payload of {} bytes",
                     entry.page.index, entry.page.segment, kPagePayloadBytes);
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status CheckOptions(const VolumeOptions& options) {
  const std::initializer_list<std::pair<bool, std::string_view>> requirements = {
      {!options.name.empty(), "name must not be empty"},
      {!options.peer_address.empty(), "peer_address must not be empty"},
      {!options.engine_name.empty(), "engine_name must not be empty"},
      {options.network_thread_count > 0, "network_thread_count must be positive"},
      {options.read_thread_count > 0, "read_thread_count must be positive"},
      {options.lease_renewal_period > 0s, "lease_renewal_period must be positive"},
      {options.lease_duration > 0s && options.lease_duration < options.lease_wait,
       "lease_duration must be positive and less than lease_wait"},
      {options.metadata_poll_period > 0s, "metadata_poll_period must be positive"},
      {options.max_cut_count >= 2, "max_cut_count must be at least 2"},
      {options.heartbeat_period > 0s, "heartbeat_period must be positive"},
      {options.silence_timeout > 0s, "silence_timeout must be positive"},
      {options.relay_groups_per_site > 0, "relay_groups_per_site must be positive"},
      {options.max_connection_attempts_per_site > 0, "max_connection_attempts_per_site must be positive"},
      {options.max_batch_bytes > 0 && options.max_batch_bytes <= kMaxChunkRecordBytes / 2,
       "max_batch_bytes must be positive and at most half of kMaxChunkRecordBytes"},
      {options.batches_per_round_trip > 0, "batches_per_round_trip must be positive"},
      {options.mark_interval > 0s, "mark_interval must be positive"},
      {options.max_distribution_lag > 0s, "max_distribution_lag must be positive"},
      {options.data_frame_spacing >= 0s, "data_frame_spacing must not be negative"},
      {options.spare_delay > 0s, "spare_delay must be positive"},
  };
  for (const auto& [is_met, description] : requirements) {
    if (!is_met) return MakeError(kInvalidArgument, "VolumeOptions::{}", description);
  }
  return absl::OkStatus();
}

absl::Status CheckPageId(PageId page_id, uint32_t segment_count, uint32_t pages_per_segment) {
  if (page_id.segment >= segment_count) [[unlikely]] {
    return MakeError(kInvalidArgument, "segment {} does not exist: the segment count is {}", page_id.segment,
                     segment_count);
  }
  if (page_id.index >= pages_per_segment) [[unlikely]] {
    return MakeError(kInvalidArgument, "page index {} is not below pages_per_segment, which is {}", page_id.index,
                     pages_per_segment);
  }
  return absl::OkStatus();
}

absl::Status CheckTransaction(const RedoTransaction& transaction, uint32_t segment_count, uint32_t pages_per_segment) {
  const std::span<const RedoTransaction::Entry> entries = transaction.GetEntries();
  if (entries.empty()) return absl::InvalidArgumentError("the transaction has no records");
  std::string_view operations = transaction.GetOperations();
  for (size_t index = 0; index < entries.size(); ++index) {
    // The last record gets the remainder, which exposes a size that has overflowed Entry::operation_bytes.
    const size_t size = index + 1 < entries.size() ? entries[index].operation_bytes : operations.size();
    const absl::Status status =
        CheckRecord(entries[index], operations.substr(0, size), segment_count, pages_per_segment);
    if (!status.ok()) [[unlikely]] {
      return MakeError(kInvalidArgument, "record {}: {}", index, GetMessage(status));
    }
    operations.remove_prefix(size);
  }
  return absl::OkStatus();
}

}  // namespace hexad::volume
