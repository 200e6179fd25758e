// The `versions` of a pb::ReadBatchRequest. A large cluster's request has about one for each read. Each is the segment
// (varint), the copy's id (8), and the required SCL XOR the request's snapshot (varint).
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>

#include "protocol/encoding.h"
#include "protocol/page.h"

namespace hexad {

// As in pb::SegmentVersion.
struct BatchedVersion {
  SegmentId segment = 0;
  uint64_t copy_id = 0;
  Lsn required_scl;

  bool operator==(const BatchedVersion&) const = default;
};

inline void AppendVersion(const BatchedVersion& version, Lsn snapshot, std::string& output) {
  char buffer[2 * kMaxVarintBytes + sizeof version.copy_id];
  char* end = WriteVarint(version.segment, buffer);
  end = std::copy_n(reinterpret_cast<const char*>(&version.copy_id), sizeof version.copy_id, end);
  end = WriteVarint(version.required_scl.GetValue() ^ snapshot.GetValue(), end);
  output.append(buffer, static_cast<size_t>(end - buffer));
}

// Returns nothing if `input` is malformed.
inline std::optional<BatchedVersion> ConsumeVersion(std::string_view& input, Lsn snapshot) {
  uint64_t segment = 0;
  uint64_t copy_id = 0;
  uint64_t scl_difference = 0;
  if (!ConsumeVarint(input, segment) || segment > UINT32_MAX || !ConsumeFixed(input, copy_id) ||
      !ConsumeVarint(input, scl_difference)) {
    return std::nullopt;
  }
  return BatchedVersion{static_cast<SegmentId>(segment), copy_id, Lsn::FromValue(scl_difference ^ snapshot.GetValue())};
}

}  // namespace hexad
