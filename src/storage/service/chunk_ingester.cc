#include "storage/service/chunk_ingester.h"

#include <algorithm>

#include "protocol/chunk.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::storage {
namespace {

constexpr int kOverloadPollsPerPeriod = 50;

}  // namespace

// A jump of the minimum read point can overload the node for a few milliseconds. A chunk that is discarded then, and
// that the quorum needs, would delay every commit until a peer has supplied it.
void ChunkIngester::WaitForOverloadToEnd() {
  const StorageOptions& options = store_.GetOptions();
  if (materializer_.IsOverloaded()) {
    overload_deadline_ = std::min(overload_deadline_, GetTime() + options.max_acknowledgement_delay);
  }
  while (materializer_.IsOverloaded()) {
    if (GetTime() >= overload_deadline_) return;
    Sleep(options.maintenance_period / kOverloadPollsPerPeriod);
  }
  overload_deadline_ = kNoDeadline;
}

absl::Status ChunkIngester::IngestChunks(std::string_view chunks) {
  if (materializer_.IsOverloaded() || store_.GetDiskSpace().GetLevel() == pb::SPACE_EXHAUSTED) {
    RecordProbe("storage.chunks_discarded");
    return RequestChunksFromPeers(chunks);
  }
  HEXAD_ASSIGN_OR_RETURN(const ChunkLog::AppendResult result, store_.GetChunkLog().AppendChunks(chunks));
  if (result.has_unknown_segment) memberships_.RequestRefresh();
  if (!result.has_hole) return absl::OkStatus();
  if (!store_.GetOptions().is_log_node) RecordProbe("storage.data_chunk_after_hole");
  gossip_.RepairIncompleteCopies();
  return absl::OkStatus();
}

// If the quorum needs these chunks, every session may be waiting for them, and no later chunk reveals the hole.
absl::Status ChunkIngester::RequestChunksFromPeers(std::string_view chunks) {
  while (!chunks.empty()) {
    HEXAD_ASSIGN_OR_RETURN(const Chunk chunk, ConsumeChunk(chunks));
    const auto entry = store_.GetCopies().find(chunk.segment);
    if (entry != store_.GetCopies().end()) gossip_.RequestRound(entry->second);
  }
  return absl::OkStatus();
}

}  // namespace hexad::storage
