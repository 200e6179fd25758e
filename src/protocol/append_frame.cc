#include "protocol/append_frame.h"

#include "protocol/encoding.h"

namespace hexad {
namespace {

// In the position of `durable_lsn`, which never reaches it.
constexpr uint64_t kControlTag = UINT64_MAX;

}  // namespace

void AppendFrameHeader(Lsn durable_lsn, Lsn min_read_point, std::string& output) {
  AppendFixed(durable_lsn.GetValue(), output);
  AppendVarint(durable_lsn.GetValue() - min_read_point.GetValue(), output);
}

absl::StatusOr<AppendFrame> ParseAppendFrame(std::string_view payload) {
  uint64_t durable_lsn = 0;
  uint64_t read_point_distance = 0;
  if (!ConsumeFixed(payload, durable_lsn) || !ConsumeVarint(payload, read_point_distance) ||
      read_point_distance > durable_lsn) {
    return absl::InvalidArgumentError("an append frame's header is malformed");
  }
  return AppendFrame{Lsn::FromValue(durable_lsn), Lsn::FromValue(durable_lsn - read_point_distance), payload};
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
