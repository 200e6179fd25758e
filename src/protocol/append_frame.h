// The frame that carries redo, from the writer to a storage node or to a replica.
#pragma once

#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "protocol/snapshot_list.h"

namespace hexad {

struct AppendFrame {
  // VDL. To a replica: the position that it reaches with this frame and the earlier ones.
  Lsn durable_lsn;
  // At most `durable_lsn`. Stored pages advance no further. To a replica: the sender's readable LSN.
  Lsn min_read_point;
  // Encoded chunks, concatenated; none in a heartbeat. A node may receive a chunk twice, or after a hole.
  std::string_view chunks;
  // Below `min_read_point`. Only frames to storage nodes have any.
  PinnedSnapshots pinned_snapshots = {};
};

// Appends the start of a frame's payload. The chunks follow it.
void AppendFrameHeader(Lsn durable_lsn, Lsn min_read_point, std::string& output,
                       const PinnedSnapshots& pinned_snapshots = {});

absl::StatusOr<AppendFrame> ParseAppendFrame(std::string_view payload);

// A frame may instead hold an encoded message after this header: pb::VerificationTargets to a storage node, and
// pb::RedoSource to a replica.
void AppendControlHeader(std::string& output);
// Removes that header, if `payload` starts with it.
bool ConsumeControlHeader(std::string_view& payload);

}  // namespace hexad
