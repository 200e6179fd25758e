#include "simulation/cluster/error_checker.h"

#include <algorithm>
#include <charconv>
#include <string_view>

namespace hexad::simulation {
namespace {

// The limits on keys, values and transaction memory have the same SQLSTATE.
bool IsPageLimitBelow(std::string_view message, size_t page_count) {
  constexpr std::string_view kPrefix = "transaction changes more than ";
  if (!message.starts_with(kPrefix)) return false;
  size_t page_limit = page_count;
  std::from_chars(message.begin() + kPrefix.size(), message.end(), page_limit);
  return page_limit < page_count;
}

}  // namespace

TransactionTrace ErrorChecker::BeginTrace(size_t server_index, bool is_writer) const {
  return {.start_time = GetTime(),
          .server_index = server_index,
          .began_on_writer = is_writer,
          .began_during_faults = are_faults_active_,
          .expired_snapshot_count = CountExpiredSnapshots(),
          .collected_version_count = simulator_.GetProbeCount("fault.collected_version")};
}

// By the writer's age limit, or by a node's disk quota.
uint64_t ErrorChecker::CountExpiredSnapshots() const {
  return simulator_.GetProbeCount("volume.snapshot_expired") +
         simulator_.GetProbeCount("storage.pinned_snapshot_expired");
}

bool ErrorChecker::IsRecordedWriter(size_t server_index) const {
  const metadata::VolumeView view = store_.ReadVolume(0, kNoDeadline).value();
  return view.volume && view.volume->writer() == configuration_.controller.servers.at(server_index).name;
}

bool ErrorChecker::HasDiskBeenLow() const {
  return std::ranges::any_of(disks_, [this](const SimulatedDisk* disk) {
    return disk->GetMinAvailableBytes() < 2 * configuration_.storage.disk_reserve_bytes;
  });
}

bool ErrorChecker::IsExpected(const engine::Error& error, const TransactionTrace& trace) const {
  const std::string_view state = error.sql_state;
  const std::string_view message = error.what();
  const engine::EngineOptions& options = configuration_.engine;
  const TimePoint now = GetTime();
  const Duration duration = now - trace.start_time;
  const bool has_fault = trace.began_during_faults || are_faults_active_;
  if (trace.output_deadline != kNoDeadline) {
    const bool is_deposed = has_fault && message.ends_with("no longer the writer");
    return state == sql_state::kTransactionResolutionUnknown && (now >= trace.output_deadline || is_deposed);
  }
  if (state == sql_state::kQueryCanceled) return now >= trace.statement_deadline;
  if (state == sql_state::kCannotConnectNow) return has_fault && trace.began_on_writer;
  if (state == sql_state::kIoError) return has_fault;
  if (state == sql_state::kSnapshotTooOld) {
    if (simulator_.GetProbeCount("fault.collected_version") > trace.collected_version_count) return true;
    const bool has_expiry = CountExpiredSnapshots() > trace.expired_snapshot_count;
    // A writer holds no snapshot of its predecessor, or of a replica that it cannot reach.
    if (!trace.began_on_writer || !IsRecordedWriter(trace.server_index)) return has_expiry || has_fault;
    // No younger snapshot is pinned or expires (docs/protocol.md). A replica's is older than its transaction.
    return has_expiry && duration >= std::min<Duration>(configuration_.volume.max_snapshot_age / 32, 2s);
  }
  if (state == sql_state::kDiskFull) {
    return trace.began_on_writer &&
           (message.starts_with("the volume is full") ? has_fault && duration >= options.commit_timeout
                                                      : HasDiskBeenLow());
  }
  if (state == sql_state::kOutOfMemory) {
    return has_fault && duration >= std::min(options.page_read_timeout, options.commit_timeout);
  }
  return state == sql_state::kProgramLimitExceeded && IsPageLimitBelow(message, trace.max_page_count);
}

}  // namespace hexad::simulation
