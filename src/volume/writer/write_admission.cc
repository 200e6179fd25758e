#include "volume/writer/write_admission.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/fiber.h"
#include "runtime/injected_bug.h"
#include "runtime/probe.h"
#include "runtime/spin_lock.h"

namespace hexad::volume {
namespace {

// Pending redo without progress for this many silence timeouts refuses writes. Availability::DescribeRefusal names it.
constexpr int kStallTimeoutCount = 4;
// Writes wait while the oldest pending batch is this many silence timeouts old. On slow storage, a bound on bytes alone
// admits more than can become durable before its commits time out, and their retries then keep the queue full.
constexpr int kMaxBacklogTimeoutCount = 2;
// Of the threads that commit at one instant, for the bound on their unchecked redo.
constexpr uint64_t kMaxThreadCount = 256;

int64_t ClampBytes(size_t byte_count) { return static_cast<int64_t>(std::min<size_t>(byte_count, INT64_MAX / 2)); }

}  // namespace

WriteAdmission::WriteAdmission(const VolumeOptions& options, const RedoBuffer& buffer, bool uses_log_segment)
    : options_(options), buffer_(buffer) {
  backlogs_.push_back({ClampBytes(options.max_undurable_bytes), kMaxBacklogTimeoutCount * options.silence_timeout});
  if (uses_log_segment)
    backlogs_.push_back({ClampBytes(options.max_undistributed_bytes), options.max_undistributed_age});
  if (IsBugInjected("tight_limits_on_vdl")) backlogs_.back() = backlogs_.front();
  configured_backlog_bytes_ = max_backlog_bytes_ = backlogs_.back().max_appended_bytes;
  UpdateByteLimit();
}

absl::Status WriteAdmission::GetRefusal() const {
  if (!stop_reason_.empty()) return absl::UnavailableError(stop_reason_);
  if (availability_.IsBlocked()) return absl::UnavailableError(availability_.DescribeRefusal());
  if (availability_.space_level == pb::SPACE_EXHAUSTED)
    return absl::ResourceExhaustedError(availability_.DescribeSpaceShortage());
  return absl::OkStatus();
}

absl::Status WriteAdmission::CheckSpace() {
  if (!is_refusing_growth_.load(std::memory_order_relaxed)) [[likely]] {
    return absl::OkStatus();
  }
  const std::scoped_lock lock(mutex_);
  if (availability_.space_level == pb::SPACE_SUFFICIENT) return absl::OkStatus();
  RecordProbe("volume.growth_refused");
  return absl::ResourceExhaustedError(availability_.DescribeSpaceShortage());
}

absl::Status WriteAdmission::CheckCommitSize(const RedoTransaction& transaction, bool adds_data) {
  const uint64_t byte_count = CountRecordBytes(transaction);
  if (byte_count <= max_unchecked_commit_bytes_.load(std::memory_order_relaxed)) [[likely]] {
    return absl::OkStatus();
  }
  const std::scoped_lock lock(mutex_);
  const auto refuse = [byte_count](std::string_view nodes, uint64_t space_bytes) {
    RecordProbe("volume.commit_exceeds_space");
    return MakeError(absl::StatusCode::kResourceExhausted,
                     "the commit has {} bytes of redo, but the {} nodes have disk space for only {}; commit less at a "
                     "time, or free space on them",
                     byte_count, nodes, space_bytes);
  };
  // The log nodes trim no part of an unfinished transaction, so it could never finish.
  if (byte_count > availability_.log_space_bytes) return refuse("log", availability_.log_space_bytes);
  // Other threads may be between their check and their append.
  const uint64_t start_bytes = std::max<uint64_t>(buffer_.GetAppendedBytes(), checked_end_bytes_);
  const uint64_t backlog_bytes = std::max<int64_t>(ClampBytes(start_bytes) - recent_positions_[0].completed_bytes, 0);
  const uint64_t space_bytes = availability_.data_space_bytes - std::min(backlog_bytes, availability_.data_space_bytes);
  const bool fits_beside_any_backlog =
      start_bytes - recent_positions_[0].appended_bytes + byte_count <= availability_.data_space_bytes / 4;
  if (adds_data && !fits_beside_any_backlog && byte_count > space_bytes) return refuse("storage", space_bytes);
  checked_end_bytes_ = start_bytes + byte_count;
  last_check_time_ = GetTime();
  return absl::OkStatus();
}

absl::Status WriteAdmission::CheckWriteAvailability() {
  if (!is_refusing_.load(std::memory_order_relaxed)) [[likely]] {
    return absl::OkStatus();
  }
  const std::scoped_lock lock(mutex_);
  return GetRefusal();
}

absl::Status WriteAdmission::AdmitWrite(TimePoint deadline) {
  if (is_fast_admission_enabled_.load(std::memory_order_relaxed)) [[likely]] {
    return absl::OkStatus();
  }
  std::unique_lock lock(mutex_);
  while (true) {
    HEXAD_RETURN_IF_ERROR(GetRefusal());
    const bool is_idle = backlogs_.back().batches.empty();
    if (!IsOverByteLimit() && (is_idle || !HasOldBacklog(GetTime()))) {
      is_fast_admission_enabled_ = true;
      return absl::OkStatus();
    }
    HEXAD_RETURN_IF_ERROR(CheckCanSuspend());
    RecordProbe("volume.backpressure");
    if (!admission_changed_.Wait(lock, deadline)) {
      return absl::DeadlineExceededError("storage did not accept the earlier redo in time");
    }
  }
}

void WriteAdmission::StopAdmission(std::string reason) {
  const std::scoped_lock lock(mutex_);
  stop_reason_ = std::move(reason);
  is_refusing_ = true;
  is_fast_admission_enabled_ = false;
  admission_changed_.NotifyAll();
}

void WriteAdmission::AddBatch(const Batch& batch, bool is_inherited) {
  const std::unique_lock lock = LockWithSpinning(mutex_);
  for (Backlog& backlog : backlogs_) {
    backlog.batches.push_back({batch.end, batch.append_time, batch.record_bytes});
    if (is_inherited) backlog.max_appended_bytes -= ClampBytes(batch.record_bytes);
  }
  if (is_inherited) UpdateByteLimit();
}

void WriteAdmission::CompleteBatches(Stage stage, Lsn lsn) {
  const TimePoint now = GetTime();
  const std::unique_lock lock = LockWithSpinning(mutex_);
  Backlog& backlog = backlogs_[stage];
  for (; !backlog.batches.empty() && backlog.batches.front().end <= lsn; backlog.batches.pop_front()) {
    backlog.max_appended_bytes += ClampBytes(backlog.batches.front().record_bytes);
  }
  backlog.progress_time = now;
  UpdateByteLimit();
  if (!IsOverByteLimit()) admission_changed_.NotifyAll();
}

void WriteAdmission::UpdateByteLimit() {
  max_appended_bytes_ = std::ranges::min_element(backlogs_, {}, &Backlog::max_appended_bytes)->max_appended_bytes;
}

// Nodes that are behind must still be able to take all that has been admitted, and then a commit that frees space.
void WriteAdmission::LimitBacklogToDiskSpace(uint64_t data_space_bytes) {
  const int64_t max_bytes = std::min(configured_backlog_bytes_, ClampBytes(data_space_bytes / 2));
  if (max_bytes == max_backlog_bytes_) return;
  backlogs_.back().max_appended_bytes += max_bytes - std::exchange(max_backlog_bytes_, max_bytes);
  UpdateByteLimit();
  if (IsOverByteLimit()) {
    is_fast_admission_enabled_ = false;
  } else {
    admission_changed_.NotifyAll();
  }
}

bool WriteAdmission::HasOldBacklog(TimePoint now) const {
  return std::ranges::any_of(backlogs_, [now](const Backlog& backlog) { return backlog.IsTooOld(now); });
}

bool WriteAdmission::HasStalled(Stage stage, TimePoint wait_start_time, TimePoint now) const {
  return std::max(wait_start_time, backlogs_[stage].progress_time) <
         now - kStallTimeoutCount * options_.silence_timeout;
}

bool WriteAdmission::DetectDistributionStall(TimePoint now) {
  if (backlogs_.size() <= kDistributed || IsBugInjected("ignore_stuck_distribution")) return false;
  // Every admitted commit completes on the log segment, so only the backpressure shows that VDL is stuck.
  const Backlog& undistributed = backlogs_[kDistributed];
  const bool is_at_limit =
      undistributed.IsTooOld(now) || std::cmp_greater(buffer_.GetAppendedBytes(), undistributed.max_appended_bytes);
  distribution_limit_time_ = is_at_limit ? std::min(distribution_limit_time_, now) : kNoDeadline;
  return HasStalled(kDistributed, distribution_limit_time_, now);
}

void WriteAdmission::UpdateAvailability(Availability& availability, bool has_unfinished_transaction) {
  const TimePoint now = GetTime();
  const std::scoped_lock lock(mutex_);
  LimitBacklogToDiskSpace(availability.data_space_bytes);
  max_unchecked_commit_bytes_ =
      std::min(availability.data_space_bytes / 4 / kMaxThreadCount, availability.log_space_bytes);
  std::shift_left(recent_positions_.begin(), recent_positions_.end(), 1);
  recent_positions_.back() = {buffer_.GetAppendedBytes(), backlogs_.back().max_appended_bytes - max_backlog_bytes_};
  // A caller need not append what it has checked.
  if (now - last_check_time_ > options_.silence_timeout) checked_end_bytes_ = 0;
  // Full disks explain a stall, and another writer would not end it, unless its cut frees the log of a large commit.
  const bool is_exhausted = availability.space_level == pb::SPACE_EXHAUSTED;
  const std::deque<PendingBatch>& unreadable = backlogs_[kReadable].batches;
  availability.is_stalled = !unreadable.empty() && HasStalled(kReadable, unreadable.front().append_time, now) &&
                            (!is_exhausted || (availability.is_log_exhausted && has_unfinished_transaction));
  availability.is_distribution_stalled = DetectDistributionStall(now) && !is_exhausted;
  const bool has_space = availability.space_level == pb::SPACE_SUFFICIENT;
  if (availability.space_level != availability_.space_level) {
    spdlog::warn("{}", has_space ? "disk space no longer restricts writes" : availability.DescribeSpaceShortage());
  }
  availability_ = availability;
  is_refusing_ = !GetRefusal().ok();
  is_refusing_growth_ = !has_space;
  if (is_refusing_ || HasOldBacklog(now)) is_fast_admission_enabled_ = false;
  if (is_refusing_) admission_changed_.NotifyAll();
}

bool WriteAdmission::NeedsHeldSpace() const {
  const std::scoped_lock lock(mutex_);
  return availability_.needs_held_space;
}

void WriteAdmission::FillStatus(pb::ServerStatus& status) const {
  const std::scoped_lock lock(mutex_);
  status.set_write_refusal(stop_reason_.empty() ? availability_.DescribeRefusal() : stop_reason_);
  if (is_refusing_growth_) status.set_growth_refusal(availability_.DescribeSpaceShortage());
  status.mutable_blocked_segments()->Add(availability_.blocked_segments.begin(), availability_.blocked_segments.end());
  for (const std::string& node : availability_.unreachable_nodes) status.add_unreachable_nodes(node);
}

}  // namespace hexad::volume
