#include "storage/copy/copy_set.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::storage {

pb::CopyRecord CreateCopyRecord(SegmentId segment, uint64_t copy_id, bool is_log_only) {
  pb::CopyRecord record;
  record.set_segment(segment);
  record.set_copy_id(copy_id);
  record.set_log_only(is_log_only);
  return record;
}

void AlignRedoWithChain(SegmentCopy& copy) {
  if (copy.is_log_only) return;
  copy.indexed_lsn = std::clamp(copy.indexed_lsn, copy.chain.GetBase(), copy.chain.GetTail());
  copy.built_pages.Clear();
  copy.redo.RemoveRecordsAbove(copy.indexed_lsn);
  copy.redo.ReleaseRecordsUpTo(copy.chain.GetBase());
  copy.indexed_bytes = copy.chain.GetRedoBytes(copy.chain.GetBase(), copy.indexed_lsn);
}

std::vector<CopyPointer> CopySet::ListCopies() const {
  std::vector<CopyPointer> copies;
  copies.reserve(copies_.size());
  for (const auto& [segment, copy] : copies_) copies.push_back(copy);
  return copies;
}

CopyPointer CopySet::FindCopy(SegmentId segment, uint64_t copy_id) const {
  const auto entry = copies_.find(segment);
  return entry != copies_.end() && entry->second->id == copy_id ? entry->second : nullptr;
}

CopyPointer CopySet::InsertCopy(const pb::CopyRecord& record) {
  RemoveCopy(record.segment());
  auto copy = std::make_shared<SegmentCopy>(environment_, options_, record);
  copy->materialization_time = GetTime();
  return copies_[record.segment()] = std::move(copy);
}

void CopySet::RemoveCopy(SegmentId segment) {
  const auto entry = copies_.extract(segment);
  if (entry.empty()) return;
  DiscardContents(*entry.mapped());
  entry.mapped()->state.MarkRemoved();
}

void CopySet::FailCopy(SegmentCopy& copy, std::string_view reason) {
  if (!copy.IsUsable()) return;
  RecordProbe("storage.copy_failed");
  spdlog::error("copy {:016x} of segment {} has failed: {}", copy.id, copy.segment, reason);
  DiscardContents(copy);
  copy.state.MarkFailed();
  NotifyChange();
}

// Leaves `copy.pages` as it is, because the background loop may be reading it.
void CopySet::DiscardContents(SegmentCopy& copy) {
  if (!copy.IsUsable()) return;
  copy.pages.AbandonFiles(obsolete_files_);
  copy.chain = ChunkChain();
  copy.damaged_pages.clear();
  AlignRedoWithChain(copy);
}

void CopySet::ReportDamagedPages(SegmentCopy& copy, std::span<const PageIndex> pages) {
  if (!copy.IsUsable()) return;
  for (const PageIndex page : pages) {
    if (!copy.damaged_pages.insert(page).second) continue;
    copy.unfinished_transfer.reset();
    RecordProbe("storage.page_damaged");
    spdlog::warn("page {} of segment {} is damaged, and will be repaired from a peer", page, copy.segment);
  }
}

void CopySet::AdvanceScls(WalPosition durable_position) {
  for (const auto& [segment, copy] : copies_) {
    copy->chain.AdvanceScl(durable_position);
    if (copy->state.HasTarget() && copy->state.VerifyAtScl(copy->chain.GetScl())) RecordProbe("storage.copy_verified");
  }
  NotifyChange();
}

uint64_t CopySet::GetIndexedBytes() const {
  uint64_t total_bytes = 0;
  for (const auto& [segment, copy] : copies_) total_bytes += copy->indexed_bytes;
  return total_bytes;
}

uint64_t CopySet::GetPageFileBytes() const {
  uint64_t total_bytes = 0;
  for (const auto& [segment, copy] : copies_) total_bytes += copy->IsUsable() ? copy->pages.GetStoredBytes() : 0;
  return total_bytes;
}

}  // namespace hexad::storage
