#include "backup/restore/restore_target.h"

#include <algorithm>

#include "absl/strings/numbers.h"
#include "absl/time/time.h"
#include "backup/archiver/log_encoder.h"
#include "protocol/cuts.h"
#include "runtime/check.h"

namespace hexad::backup {
namespace {

constexpr size_t kPointReadBytes = size_t{1} << 20;
constexpr size_t kMaxListedRangeCount = 5;

bool IsAtOrBefore(const pb::LogPoint& point, const RestoreTarget& target) {
  return target.lsn ? point.lsn() <= target.lsn->GetValue() : point.time_us() <= *target.time_us;
}

bool Contains(const RestorableRange& range, const RestoreTarget& target) {
  return IsAtOrBefore(range.first, target) &&
         (target.lsn ? target.lsn->GetValue() <= range.last.lsn() : *target.time_us <= range.last.time_us());
}

absl::Status MakeRangeError(const std::vector<RestorableRange>& ranges, const RestoreTarget& target) {
  std::vector<std::string> descriptions;
  for (size_t index = ranges.size() - std::min(ranges.size(), kMaxListedRangeCount); index < ranges.size(); ++index) {
    const auto& [first, last] = ranges[index];
    descriptions.push_back(target.lsn
                               ? fmt::format("{} to {}", Lsn::FromValue(first.lsn()), Lsn::FromValue(last.lsn()))
                               : fmt::format("{} to {}", FormatTime(first.time_us()), FormatTime(last.time_us())));
  }
  return MakeError(absl::StatusCode::kOutOfRange, "{} is out of the backup's range, which is from {}",
                   target.lsn ? fmt::format("LSN {}", *target.lsn) : "the time " + FormatTime(*target.time_us),
                   fmt::join(descriptions, ", and from "));
}

absl::StatusOr<pb::LogPoint> FindPoint(const Archive& archive, const RestoreTarget& target) {
  const pb::Catalog& catalog = archive.GetCatalog();
  const std::vector<RestorableRange> ranges = ListRestorableRanges(catalog);
  if (ranges.empty()) return absl::OutOfRangeError("the backup has no restorable point yet");
  if (!target.lsn && !target.time_us) return ranges.back().last;
  const auto range =
      std::find_if(ranges.rbegin(), ranges.rend(), [&](const RestorableRange& each) { return Contains(each, target); });
  if (range == ranges.rend()) return MakeRangeError(ranges, target);

  const auto run = std::find_if(catalog.log_runs().rbegin(), catalog.log_runs().rend(), [&](const pb::LogRun& each) {
    return each.first().lsn() <= range->last.lsn() && IsAtOrBefore(each.first(), target);
  });
  if (run == catalog.log_runs().rend()) return MakeRangeError(ranges, target);
  pb::LogPoint result = run->first();
  RunCursor cursor(archive.GetStore(), run->run(), kPointPage.segment, kPointReadBytes);
  while (true) {
    HEXAD_RETURN_IF_ERROR(cursor.Advance());
    if (cursor.GetEntry() == nullptr) break;
    const std::optional<pb::LogPoint> point = DecodePointEntry(*cursor.GetEntry());
    if (!point) return absl::DataLossError("the backup has a malformed point");
    if (!IsAtOrBefore(*point, target) || point->lsn() > range->last.lsn()) break;
    result = *point;
  }
  if (target.lsn && result.time_us() < catalog.horizon_us()) {
    return MakeError(absl::StatusCode::kOutOfRange, "LSN {} is out of the backup's range, which begins at {}",
                     *target.lsn, FormatTime(catalog.horizon_us()));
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
  const absl::StatusOr<pb::LogPoint> point = FindPoint(archive, target);
  if (!point.ok()) return refresh_status.ok() ? point.status() : refresh_status;

  const pb::Catalog& catalog = archive.GetCatalog();
  pb::RestoreSpec spec;
  spec.set_archive_directory(archive.GetStore().GetDirectory());
  *spec.mutable_target() = *point;
  spec.set_segment_count(catalog.segments_size());
  *spec.mutable_volume() = catalog.volume();
  for (const pb::UserSet& user_set : catalog.user_sets()) {
    if (user_set.lsn() < point->lsn()) *spec.mutable_users() = user_set.users();
  }
  return spec;
}

pb::VolumeRecord CreateRestoredVolume(const pb::RestoreSpec& spec) {
  pb::VolumeRecord volume;
  volume.set_pages_per_segment(spec.volume().pages_per_segment());
  volume.set_stripe_width(spec.volume().stripe_width());
  volume.set_engine_name(spec.volume().engine_name());
  const Lsn target = Lsn::FromValue(spec.target().lsn());
  volume.mutable_volume_epoch()->set_epoch(target.GetEpoch());
  OpenNextEpoch(target, std::vector(spec.segment_count(), target), *volume.mutable_volume_epoch());
  return volume;
}

}  // namespace hexad::backup
