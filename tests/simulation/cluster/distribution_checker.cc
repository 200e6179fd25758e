#include "simulation/cluster/distribution_checker.h"

#include <algorithm>

#include "protocol/encoding.h"
#include "runtime/check.h"
#include "runtime/probe.h"
#include "storage/wal/wal_format.h"

namespace hexad::simulation {
namespace {

// Of the size of the entries, in the header of a WAL group.
constexpr size_t kEntryBytesOffset = 24;
constexpr size_t kGroupVersionOffset = 4;
constexpr size_t kGroupPositionOffset = 8;

}  // namespace

void DistributionChecker::CheckSyncedData(const Machine& node, std::string_view data) {
  if (!is_enabled_ || data.size() < kDiskBlockBytes) return;
  // The data may be any part of another file, such as a delta file.
  uint32_t version = 0;
  data.copy(reinterpret_cast<char*>(&version), sizeof version, kGroupVersionOffset);
  if (version != storage::kWalFormatVersion) return;
  storage::WalPosition position = 0;
  uint64_t entry_bytes = 0;
  data.copy(reinterpret_cast<char*>(&position), sizeof position, kGroupPositionOffset);
  data.copy(reinterpret_cast<char*>(&entry_bytes), sizeof entry_bytes, kEntryBytesOffset);
  if (storage::GetWalFile(position) == 0 || position % kDiskBlockBytes != 0 ||
      storage::PeekWalGroupBytes(data, position) != data.size()) {
    return;
  }
  storage::WalGroup group{.entries = data.substr(storage::kWalGroupHeaderBytes, entry_bytes)};
  while (!group.entries.empty()) {
    storage::WalEntry entry = storage::ConsumeWalEntry(group).value();
    if (entry.type != storage::WalEntryType::kChunk) continue;
    const Chunk chunk = ConsumeChunk(entry.payload).value();
    chunk.segment == kLogSegment ? AddLogBatch(node, chunk) : AddDataChunk(chunk);
    if (chunk.end.GetEpoch() > checked_epoch_) {
      checked_epoch_ = chunk.end.GetEpoch();
      ReadAndCheckCuts();
    }
  }
}

void DistributionChecker::AddLogBatch(const Machine& node, const Chunk& chunk) {
  const auto [entry, is_new] = log_batches_.try_emplace(chunk.end);
  entry->second.holders[node.site].insert(node.name);
  if (!is_new) return;
  std::string buffer;
  LogBatch batch;
  HEXAD_CHECK(DecodeLogBatch(chunk, buffer, batch).ok());
  entry->second.first = chunk.first;
  entry->second.is_marked = batch.is_marked;
}

void DistributionChecker::AddDataChunk(const Chunk& chunk) {
  std::map<Lsn, ChunkBounds>& chunks = chunks_[chunk.segment];
  const ChunkBounds bounds{chunk.previous, chunk.first};
  if (const auto other = chunks.lower_bound(chunk.first); other != chunks.end() && other->second.first <= chunk.end) {
    HEXAD_CHECK(other->first == chunk.end && other->second == bounds,
                "two chunks of segment {} overlap and differ: LSN {} to {} after {}, and {} to {} after {}",
                chunk.segment, chunk.first, chunk.end, chunk.previous, other->second.first, other->first,
                other->second.previous);
    return;
  }
  chunks.emplace(chunk.end, bounds);
  CheckDistributionEnd(chunk);
}

void DistributionChecker::CheckDistributionEnd(const Chunk& chunk) {
  const auto entry = log_batches_.lower_bound(chunk.end);
  if (entry == log_batches_.end() || entry->second.first > chunk.end) {
    // A deposed writer's chunk may be of an earlier epoch, whose path is not known here.
    const pb::VolumeEpoch volume_epoch =
        store_.ReadVolume(0, kNoDeadline).value().volume.value_or(pb::VolumeRecord()).volume_epoch();
    HEXAD_CHECK(!UsesLogSegment(volume_epoch) || volume_epoch.cuts().rbegin()->opened_epoch() != chunk.end.GetEpoch(),
                "the chunk that ends at LSN {} was distributed before its log batch had a write quorum", chunk.end);
    return;
  }
  HEXAD_CHECK(entry->first == chunk.end, "a chunk ends at LSN {}, inside a log batch", chunk.end);
  SyncedBatch& batch = entry->second;
  if (std::exchange(batch.is_distributed, true)) return;
  // The arithmetic of protocol/quorum.h is repeated here, so that a defect in it is detected.
  size_t vote_count = 0;
  for (const auto& [site, names] : batch.holders) vote_count += std::min<size_t>(names.size(), 2);
  HEXAD_CHECK(vote_count >= 4, "the chunk that ends at LSN {} was distributed before its log batch had a write quorum",
              chunk.end);
  RecordProbe(batch.is_marked ? "distribution.at_mark" : "distribution.at_cut");
  if (batch.is_marked) return;
  ReadAndCheckCuts();
  HEXAD_CHECK(cuts_.contains(chunk.end), "a chunk ends at LSN {}, which is neither a mark nor a published cut",
              chunk.end);
}

void DistributionChecker::ReadAndCheckCuts() {
  const metadata::VolumeView view = store_.ReadVolume(0, kNoDeadline).value();
  if (!view.volume) return;
  for (const pb::Cut& cut : view.volume->volume_epoch().cuts()) cuts_.insert(Lsn::FromValue(cut.last_lsn()));
  if (view.volume->volume_epoch().data_loss_epoch() != 0) return Disable();
  for (const Lsn cut : cuts_) {
    for (const auto& [segment, chunks] : chunks_) {
      const auto chunk = chunks.upper_bound(cut);
      HEXAD_CHECK(chunk == chunks.end() || chunk->second.first > cut,
                  "the cut at LSN {} is inside a chunk of segment {}", cut, segment);
    }
  }
}

}  // namespace hexad::simulation
