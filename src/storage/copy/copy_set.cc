#include "storage/copy/copy_set.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "storage/deltas/delta_file.h"

namespace hexad::storage {
namespace {

// Leaves `copy.pages` as it is, because the background loop may be reading it.
void ReleaseMemory(SegmentCopy& copy) {
  copy.chain = ChunkChain();
  copy.page_base = {};
  copy.damaged_pages.clear();
  AlignRedoWithChain(copy);
}

}  // namespace

pb::CopyRecord CreateCopyRecord(SegmentId segment, uint64_t copy_id, bool is_log_only) {
  pb::CopyRecord record;
  record.set_segment(segment);
  record.set_copy_id(copy_id);
  record.set_log_only(is_log_only);
  return record;
}

bool IsCopyFileName(std::string_view name) {
  return name.starts_with(kPageFilePrefix) || name.starts_with(kDeltaFilePrefix);
}

void AlignRedoWithChain(SegmentCopy& copy) {
  if (copy.is_log_only) return;
  if (copy.indexed_lsn > copy.chain.GetTail()) ++copy.cut_count;
  copy.indexed_lsn = std::clamp(copy.indexed_lsn, copy.page_base.lsn, copy.chain.GetTail());
  copy.redo.RemoveRecordsAbove(copy.indexed_lsn);
  copy.redo.ReleaseRecordsUpTo(copy.page_base.lsn);
  copy.indexed_bytes = copy.GetBacklogBytes(copy.indexed_lsn);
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
  copy->materialization_time = copy->wal_release_time = GetTime();
  return copies_[record.segment()] = std::move(copy);
}

void CopySet::RemoveCopy(SegmentId segment) {
  const auto entry = copies_.extract(segment);
  if (entry.empty()) return;
  SegmentCopy& copy = *entry.mapped();
  if (copy.pages.ListFiles().empty()) {
    // Its files, if it has any, were never loaded.
    AddRemovedCopy(DescribeCopy(copy), GetFirstNeededFile(copy));
  } else {
    RemovedCopy& removed = removed_copies_.emplace_back(DescribeCopy(copy), GetFirstNeededFile(copy));
    copy.pages.AbandonFiles(removed.files);
    AbandonDeltaFiles(removed.record, removed.files);
  }
  retained_files_.erase(segment);
  DropPinnedPages(copy);
  ReleaseMemory(copy);
  copy.state.MarkRemoved();
}

void CopySet::AddRemovedCopy(const pb::CopyRecord& record, WalFileNumber first_wal_file) {
  RemovedCopy& removed = removed_copies_.emplace_back(record, first_wal_file);
  for (const pb::PageFileRecord& file : record.page_files()) {
    removed.files.push_back({GetPageFileName(record.copy_id(), file.number())});
  }
  AbandonDeltaFiles(record, removed.files);
}

void CopySet::DeleteRemovedCopies(const std::set<uint64_t>& kept_copy_ids) {
  const auto is_deleted = [&](const RemovedCopy& copy) { return !kept_copy_ids.contains(copy.record.copy_id()); };
  for (const RemovedCopy& copy : removed_copies_) {
    if (!is_deleted(copy)) continue;
    RecordProbe("storage.copy_removed");
    spdlog::info("deleting copy {:016x} of segment {}", copy.record.copy_id(), copy.record.segment());
    obsolete_files_.insert(obsolete_files_.end(), copy.files.begin(), copy.files.end());
  }
  std::erase_if(removed_copies_, is_deleted);
}

void CopySet::FailCopy(SegmentCopy& copy, std::string_view reason) {
  if (!copy.IsUsable()) return;
  FailUnreadableCopy(copy, reason);
  retained_files_.at(copy.segment).record.set_is_failed(true);
}

void CopySet::FailUnreadableCopy(SegmentCopy& copy, std::string_view reason) {
  if (!copy.IsUsable()) return;
  RecordProbe("storage.copy_failed");
  spdlog::error("copy {:016x} of segment {} has failed, and keeps its files until it is replaced: {}", copy.id,
                copy.segment, reason);
  RetainFiles(DescribeCopy(copy), GetFirstNeededFile(copy));
  DropPinnedPages(copy);
  ReleaseMemory(copy);
  copy.state.MarkFailed();
  NotifyChange();
}

void CopySet::RetainFiles(const pb::CopyRecord& record, WalFileNumber first_wal_file) {
  retained_files_[record.segment()] = {record, first_wal_file};
}

pb::CopyRecord CopySet::DescribeCopy(const SegmentCopy& copy) const {
  if (const auto retained = retained_files_.find(copy.segment); retained != retained_files_.end()) {
    pb::CopyRecord record = retained->second.record;
    record.set_is_diverged(copy.is_diverged);
    return record;
  }
  pb::CopyRecord record = CreateCopyRecord(copy.segment, copy.id, copy.is_log_only);
  const ChainPoint page_base = copy.is_log_only ? copy.manifest_base : copy.manifest_page_base;
  record.set_base_lsn(page_base.lsn.GetValue());
  record.set_base_record_count(page_base.record_count);
  for (const DeltaList::Entry& file : copy.deltas.GetFiles()) *record.add_delta_files() = file.record;
  for (pb::PageFileRecord& file : copy.pages.ListFiles()) *record.add_page_files() = std::move(file);
  return record;
}

// Follows the chain's base and not the newer `manifest_base`, because the chunks above the base must stay readable.
WalFileNumber CopySet::GetFirstNeededFile(const SegmentCopy& copy) const {
  if (const auto retained = retained_files_.find(copy.segment); retained != retained_files_.end()) {
    return retained->second.first_wal_file;
  }
  return std::min(copy.chain.GetOldestFile(copy.chain.GetBase()), copy.chain.GetOldestDetachedFile());
}

void CopySet::DropPinnedPages(SegmentCopy& copy, absl::FunctionRef<bool(Lsn)> should_drop) {
  std::erase_if(copy.pinned_pages, [&](const auto& entry) {
    if (!should_drop(entry.first)) return false;
    entry.second->pages.AbandonFiles(obsolete_files_);
    return true;
  });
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

uint64_t CopySet::GetInvalidPageCount() const {
  uint64_t page_count = 0;
  for (const auto& [segment, copy] : copies_) page_count += copy->IsUsable() ? copy->pages.GetInvalidPages().size() : 0;
  return page_count;
}

uint64_t CopySet::GetLivePageBytes() const {
  uint64_t total_bytes = 0;
  for (const auto& [segment, copy] : copies_) total_bytes += copy->pages.GetLiveBytes();
  return total_bytes;
}

uint64_t CopySet::GetPinnedPageBytes() const {
  uint64_t total_bytes = 0;
  for (const auto& [segment, copy] : copies_) {
    for (const auto& [snapshot, pinned] : copy->pinned_pages) total_bytes += pinned->pages.GetStoredBytes();
  }
  return total_bytes;
}

uint64_t CopySet::GetDeltaFileBytes() const {
  uint64_t total_bytes = 0;
  for (const auto& [segment, copy] : copies_) total_bytes += copy->deltas.GetFileBytes();
  return total_bytes;
}

uint64_t CopySet::GetPageFileBytes() const {
  uint64_t total_bytes = 0;
  for (const auto& [segment, copy] : copies_) total_bytes += copy->pages.GetStoredBytes();
  return total_bytes;
}

}  // namespace hexad::storage
