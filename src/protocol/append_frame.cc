#include "protocol/append_frame.h"

#include "protocol/encoding.h"

namespace hexad {
namespace {

// In the position of `durable_lsn`, which never reaches it.
constexpr uint64_t kControlTag = UINT64_MAX;

}  // namespace

void AppendFrameHeader(Lsn durable_lsn, Lsn min_read_point, std::string& output,
                       const PinnedSnapshots& pinned_snapshots) {
  AppendFixed(durable_lsn.GetValue(), output);
  AppendVarint(durable_lsn.GetValue() - min_read_point.GetValue(), output);
  AppendVarint(pinned_snapshots.size(), output);
  for (const Lsn lsn : pinned_snapshots) AppendFixed(lsn, output);
}

absl::StatusOr<AppendFrame> ParseAppendFrame(std::string_view payload) {
  uint64_t durable_lsn = 0;
  uint64_t read_point_distance = 0;
  uint64_t pinned_count = 0;
  if (!ConsumeFixed(payload, durable_lsn) || !ConsumeVarint(payload, read_point_distance) ||
      read_point_distance > durable_lsn || !ConsumeVarint(payload, pinned_count) ||
      pinned_count > std::min(kMaxPinnedSnapshotCount, payload.size() / sizeof(Lsn))) {
    return absl::InvalidArgumentError("an append frame's header is malformed");
  }
  PinnedSnapshots pinned_snapshots;
  for (Lsn lsn; pinned_snapshots.size() < pinned_count && ConsumeFixed(payload, lsn);) pinned_snapshots.push_back(lsn);
  return AppendFrame{Lsn::FromValue(durable_lsn), Lsn::FromValue(durable_lsn - read_point_distance), payload,
                     std::move(pinned_snapshots)};
}

void AppendControlHeader(std::string& output) { AppendFixed(kControlTag, output); }

bool ConsumeControlHeader(std::string_view& payload) {
  std::string_view rest = payload;
  uint64_t tag = 0;
  if (!ConsumeFixed(rest, tag) || tag != kControlTag) return false;
  payload = rest;
  return true;
}

}  // namespace hexad
