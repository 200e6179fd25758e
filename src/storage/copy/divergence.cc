#include "storage/copy/divergence.h"

#include "protocol/cuts.h"
#include "runtime/probe.h"

namespace hexad::storage {
namespace {

void FailDivergedCopy(CopySet& copies, SegmentCopy& copy, std::string_view evidence) {
  if (!copy.IsUsable()) return;
  RecordProbe("storage.copy_diverged");
  copy.is_diverged = true;
  copies.FailCopy(copy, fmt::format("it has diverged from the open log: {}", evidence));
}

void CheckStoredLsn(CopySet& copies, const pb::VolumeEpoch& volume_epoch, SegmentCopy& copy, Lsn lsn) {
  if (IsVoid(volume_epoch, lsn)) FailDivergedCopy(copies, copy, fmt::format("a cut voids its stored LSN {}", lsn));
}

}  // namespace

void CheckStoredPages(CopySet& copies, const pb::VolumeEpoch& volume_epoch, SegmentCopy& copy) {
  if (copy.is_diverged) FailDivergedCopy(copies, copy, "an earlier process found that");
  // An accepted loss of commits can cut below VDL. A log copy stores nothing up to its base, so it starts again empty.
  if (copy.segment == kLogSegment && copy.IsUsable() && IsVoid(volume_epoch, copy.manifest_base.lsn)) {
    RecordProbe("storage.log_copy_reset");
    copy.manifest_base = {};
    copy.chain = ChunkChain();
  }
  CheckStoredLsn(copies, volume_epoch, copy, copy.manifest_base.lsn);
  CheckStoredLsn(copies, volume_epoch, copy, copy.pages.GetHighestLsn());
}

void CheckPageFile(CopySet& copies, const pb::VolumeEpoch& volume_epoch, SegmentCopy& copy, const PageFile& file) {
  for (const PageFileEntry& entry : file.entries) CheckStoredLsn(copies, volume_epoch, copy, entry.lsn);
}

void CheckRedundantChunk(CopySet& copies, SegmentCopy& copy, const Chunk& chunk) {
  if (!copy.chain.IsContradictedBy(chunk.previous, chunk.end)) return;
  FailDivergedCopy(copies, copy,
                   fmt::format("its chain ends at LSN {}, within the log's chunk from {} to {}", copy.chain.GetTail(),
                               chunk.previous, chunk.end));
}

void CheckDeltaRecordCount(CopySet& copies, const pb::VolumeEpoch& volume_epoch, SegmentCopy& copy, ChainPoint begin,
                           const Delta& delta) {
  if (!IsCounted(volume_epoch, begin.lsn) || begin.record_count + delta.record_count == delta.end.record_count) return;
  FailDivergedCopy(copies, copy, fmt::format("its record count at LSN {} differs from a peer's", begin.lsn));
}

void CheckChain(CopySet& copies, SegmentCopy& copy) {
  if (copy.chain.IsContradicted()) FailDivergedCopy(copies, copy, "its chunk ends differ from those of its peers");
}

}  // namespace hexad::storage
