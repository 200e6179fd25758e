#include "backup/restore/restore_target.h"

#include <algorithm>
#include <span>

#include "absl/strings/numbers.h"
#include "absl/time/time.h"
#include "backup/archiver/log_encoder.h"
#include "backup/restorable_ranges.h"
#include "protocol/cuts.h"
#include "runtime/check.h"

namespace hexad::backup {
namespace {

constexpr size_t kPointReadBytes = size_t{1} << 20;
constexpr size_t kMaxListedRangeCount = 5;

// A point, and the history that has it.
struct FoundPoint {
  uint64_t history_id = 0;
  pb::LogPoint point;
  // Of the last commit up to `point`, if that is the start of an epoch.
  uint64_t commit_lsn = 0;
};

bool Contains(const RestorableRange& range, const RestoreTarget& target) {
  return target.lsn ? range.first.lsn() <= target.lsn->GetValue() && target.lsn->GetValue() <= range.last.lsn()
                    : range.first.time_us() <= *target.time_us && *target.time_us <= range.last.time_us();
}

std::string FormatTarget(const RestoreTarget& target) {
  return target.lsn ? fmt::format("LSN {}", *target.lsn) : "the time " + FormatTime(*target.time_us);
}

std::string FormatRanges(std::span<const RestorableRange> ranges, bool uses_lsns) {
  std::vector<std::string> descriptions;
  for (const auto& [first, last, history_id] : ranges) {
    descriptions.push_back(uses_lsns
                               ? fmt::format("{} to {}", Lsn::FromValue(first.lsn()), Lsn::FromValue(last.lsn()))
                               : fmt::format("{} to {}", FormatTime(first.time_us()), FormatTime(last.time_us())));
  }
  return fmt::format("from {}", fmt::join(descriptions, ", and from "));
}

// Names the ranges that are nearest to the target.
absl::Status MakeRangeError(std::span<const RestorableRange> ranges, const RestoreTarget& target) {
  const auto begins_later = [&](const RestorableRange& range) {
    return target.lsn ? range.first.lsn() > target.lsn->GetValue() : range.first.time_us() > *target.time_us;
  };
  const size_t next_index = std::ranges::find_if(ranges, begins_later) - ranges.begin();
  const size_t count = std::min(ranges.size(), kMaxListedRangeCount);
  const size_t first_index = std::min(next_index - std::min(next_index, count / 2), ranges.size() - count);
  return MakeError(absl::StatusCode::kOutOfRange, "{} is out of the backup's range, which is {}", FormatTarget(target),
                   ranges.empty() ? "empty" : FormatRanges(ranges.subspan(first_index, count), target.lsn.has_value()));
}

// The last point of `range` that is at or before the target.
absl::StatusOr<FoundPoint> ReadPoint(const Archive& archive, const RestorableRange& range,
                                     const RestoreTarget& target) {
  const auto is_at_or_before = [&](const pb::LogPoint& point) {
    // Times rise only within the range.
    if (point.lsn() <= range.first.lsn() || point.lsn() > range.last.lsn()) return point.lsn() <= range.first.lsn();
    return target.lsn ? point.lsn() <= target.lsn->GetValue() : point.time_us() <= *target.time_us;
  };
  const auto& runs = FindHistory(archive.GetCatalog(), range.history_id).log_runs();
  const auto run =
      std::find_if(runs.rbegin(), runs.rend(), [&](const pb::LogRun& each) { return is_at_or_before(each.first()); });
  if (run == runs.rend()) return absl::DataLossError("the backup's catalog lacks a log run of its range");
  FoundPoint result{range.history_id, run->first(), run->begin_lsn()};
  RunCursor cursor(archive.GetStore(), run->run(), kPointPage.segment, kPointReadBytes);
  while (true) {
    HEXAD_RETURN_IF_ERROR(cursor.Advance());
    if (cursor.GetEntry() == nullptr) break;
    const std::optional<pb::LogPoint> point = DecodePointEntry(*cursor.GetEntry());
    if (!point) return absl::DataLossError("the backup has a malformed point");
    if (!is_at_or_before(*point)) break;
    result.point = *point;
    if (Lsn::FromValue(point->lsn()).GetCounter() != 0) result.commit_lsn = point->lsn();
  }
  // A lower bound, for a pin.
  result.point.set_retention_time_us(GetRetentionTime(run->first()));
  return result;
}

absl::StatusOr<FoundPoint> FindPoint(const Archive& archive, const RestoreTarget& target) {
  const std::vector<RestorableRange> replayable_ranges = ListReplayableRanges(archive.GetCatalog());
  if (replayable_ranges.empty()) return absl::OutOfRangeError("the backup has no restorable point yet");
  if (!target.lsn && !target.time_us) {
    const RestorableRange& range = replayable_ranges.back();
    return FoundPoint{range.history_id, range.last, range.last.lsn()};
  }
  const std::vector<RestorableRange> ranges = ListRestorableRanges(archive.GetCatalog());
  const auto contains_target = [&](const RestorableRange& range) { return Contains(range, target); };
  std::vector<RestorableRange> candidates;
  std::ranges::copy_if(target.lsn ? replayable_ranges : ranges, std::back_inserter(candidates), contains_target);
  if (candidates.empty()) return MakeRangeError(ranges, target);
  if (target.lsn && candidates.size() > 1) {
    return MakeError(
        absl::StatusCode::kOutOfRange,
        "{} is out of the backup's range of unambiguous LSNs: the cluster was rolled back, and has used it "
        "again. Restore to a time instead",
        FormatTarget(target));
  }
  if (target.time_us && !ListTimeOverlaps(candidates).empty()) {
    return MakeError(absl::StatusCode::kOutOfRange,
                     "{} is out of the backup's range of unambiguous times: a writer's clock was wrong, so the LSNs {} "
                     "have that time. Restore to an LSN instead",
                     FormatTarget(target), FormatRanges(candidates, /*uses_lsns=*/true));
  }
  HEXAD_ASSIGN_OR_RETURN(FoundPoint result, ReadPoint(archive, candidates.back(), target));
  // Redo from the storage nodes does not mark the end of every batch.
  if (target.lsn && result.point.lsn() != target.lsn->GetValue() && std::ranges::none_of(ranges, contains_target)) {
    return MakeRangeError(ranges, target);
  }
  return result;
}

}  // namespace

std::optional<int64_t> ParseTime(const std::string& text) {
  for (const char* format : {absl::RFC3339_full, "%Y-%m-%d %H:%M:%E*S%Ez"}) {
    absl::Time time;
    if (absl::ParseTime(format, text, &time, nullptr) && time >= absl::UnixEpoch() &&
        time < absl::FromUnixSeconds(int64_t{1} << 38)) {
      return absl::ToUnixMicros(time);
    }
  }
  return std::nullopt;
}

std::optional<Lsn> ParseLsn(const std::string& text) {
  const size_t slash = text.find('/');
  uint64_t epoch = 0;
  uint64_t counter = 0;
  if (slash == std::string::npos) {
    return absl::SimpleAtoi(text, &counter) ? std::optional(Lsn::FromValue(counter)) : std::nullopt;
  }
  if (!absl::SimpleAtoi(text.substr(0, slash), &epoch) || !absl::SimpleAtoi(text.substr(slash + 1), &counter) ||
      epoch > Lsn::kMaxEpoch || counter > Lsn::kMaxCounter) {
    return std::nullopt;
  }
  return Lsn(static_cast<Epoch>(epoch), counter);
}

absl::StatusOr<pb::RestoreSpec> ResolveRestore(Archive& archive, const RestoreTarget& target) {
  const absl::Status refresh_status = archive.Refresh();
  // A given point before the damage is as good as ever. The latest one is unknown.
  if (!absl::IsDataLoss(refresh_status) || (!target.lsn && !target.time_us)) HEXAD_RETURN_IF_ERROR(refresh_status);
  const absl::StatusOr<FoundPoint> found = FindPoint(archive, target);
  if (!found.ok()) return refresh_status.ok() ? found.status() : refresh_status;

  const pb::Catalog& history = FindHistory(archive.GetCatalog(), found->history_id);
  pb::RestoreSpec spec;
  spec.set_archive_directory(archive.GetStore().GetDirectory());
  spec.set_history_id(found->history_id);
  *spec.mutable_target() = found->point;
  spec.set_segment_count(history.segments_size());
  *spec.mutable_volume() = history.volume();
  const int64_t time_us = target.time_us.value_or(found->point.time_us());
  for (const pb::UserSet& user_set : history.user_sets()) {
    const bool is_due =
        user_set.lsn() <= found->point.lsn() && user_set.time_us() != 0 && user_set.time_us() <= time_us;
    if (user_set.lsn() < found->commit_lsn || is_due) *spec.mutable_users() = user_set.users();
  }
  return spec;
}

pb::VolumeRecord CreateRestoredVolume(const pb::RestoreSpec& spec) {
  pb::VolumeRecord volume;
  volume.set_volume_id(spec.volume_id());
  volume.set_pages_per_segment(spec.volume().pages_per_segment());
  volume.set_stripe_width(spec.volume().stripe_width());
  volume.set_engine_name(spec.volume().engine_name());
  const Lsn target = Lsn::FromValue(spec.target().lsn());
  volume.mutable_volume_epoch()->set_epoch(target.GetEpoch());
  OpenNextEpoch(target, std::vector(spec.segment_count(), target), *volume.mutable_volume_epoch());
  return volume;
}

}  // namespace hexad::backup
