#include "storage/deltas/delta_list.h"

#include <algorithm>

#include "runtime/check.h"
#include "storage/deltas/delta_file.h"

namespace hexad::storage {
namespace {

uint64_t GetTotalRedoBytes(const DeltaList::Entry& entry) {
  return entry.preceding_redo_bytes + entry.record.redo_bytes();
}

uint64_t GetTotalFileBytes(const DeltaList::Entry& entry) {
  return entry.preceding_file_bytes + RoundUpToBlock(entry.record.size_bytes());
}

}  // namespace

DeltaList::DeltaList(const pb::CopyRecord& copy) : copy_id_(copy.copy_id()) {
  for (const pb::DeltaFileRecord& record : copy.delta_files()) {
    AppendFile(record);
    next_file_number_ = std::max(next_file_number_, record.number() + 1);
  }
}

size_t DeltaList::CountFilesUpTo(Lsn lsn) const {
  return std::ranges::upper_bound(files_, lsn, {}, &Entry::GetEndLsn) - files_.begin();
}

const DeltaList::Entry* DeltaList::FindFileAfter(Lsn lsn) const {
  const size_t index = CountFilesUpTo(lsn);
  return index < files_.size() ? &files_[index] : nullptr;
}

const DeltaList::Entry* DeltaList::FindFileUpTo(Lsn lsn) const {
  const size_t count = CountFilesUpTo(lsn);
  return count > 0 ? &files_[count - 1] : nullptr;
}

bool DeltaList::HasFile(const pb::DeltaFileRecord& record) const {
  const Entry* entry = FindFileUpTo(Lsn::FromValue(record.end_lsn()));
  return entry != nullptr && entry->record.number() == record.number();
}

uint64_t DeltaList::GetRedoBytes(Lsn after, Lsn last) const {
  const size_t begin = CountFilesUpTo(after);
  const size_t end = CountFilesUpTo(last);
  return begin < end ? GetTotalRedoBytes(files_[end - 1]) - files_[begin].preceding_redo_bytes : 0;
}

uint64_t DeltaList::GetFileBytes(Lsn after, Lsn last) const {
  const size_t begin = CountFilesUpTo(after);
  const size_t end = CountFilesUpTo(last);
  return begin < end ? GetTotalFileBytes(files_[end - 1]) - files_[begin].preceding_file_bytes : 0;
}

Lsn DeltaList::FindPrefixEnd(Lsn after, uint64_t min_redo_bytes) const {
  const auto first = files_.begin() + static_cast<ptrdiff_t>(CountFilesUpTo(after));
  HEXAD_CHECK(first != files_.end());
  return std::ranges::lower_bound(first, files_.end() - 1, first->preceding_redo_bytes + min_redo_bytes, {},
                                  GetTotalRedoBytes)
      ->GetEndLsn();
}

void DeltaList::AppendFile(const pb::DeltaFileRecord& record) {
  files_.push_back(files_.empty() ? Entry{record}
                                  : Entry{record, GetTotalRedoBytes(files_.back()), GetTotalFileBytes(files_.back())});
}

void DeltaList::DiscardFile(const Entry& entry, std::vector<ObsoleteFile>& obsolete_files) {
  obsolete_files.push_back({GetDeltaFileName(copy_id_, entry.record.number())});
  damaged_file_ends_.erase(entry.GetEndLsn());
}

void DeltaList::InstallFile(const pb::DeltaFileRecord& record, std::vector<ObsoleteFile>& obsolete_files) {
  if (files_.empty() || files_.back().record.end_lsn() < record.end_lsn()) return AppendFile(record);
  for (const Entry& entry : std::exchange(files_, {})) {
    const bool is_replaced = entry.record.end_lsn() == record.end_lsn();
    if (is_replaced) DiscardFile(entry, obsolete_files);
    AppendFile(is_replaced ? record : entry.record);
  }
  HEXAD_CHECK(HasFile(record), "no delta file ends at {}", Lsn::FromValue(record.end_lsn()));
}

void DeltaList::RemoveFilesUpTo(Lsn lsn, std::vector<ObsoleteFile>& obsolete_files) {
  for (; !files_.empty() && files_.front().GetEndLsn() <= lsn; files_.pop_front()) {
    DiscardFile(files_.front(), obsolete_files);
  }
}

bool DeltaList::MarkFileDamaged(const pb::DeltaFileRecord& record) {
  return HasFile(record) && damaged_file_ends_.insert(Lsn::FromValue(record.end_lsn())).second;
}

void AbandonDeltaFiles(const pb::CopyRecord& copy, std::vector<ObsoleteFile>& obsolete_files) {
  for (const pb::DeltaFileRecord& record : copy.delta_files()) {
    obsolete_files.push_back({GetDeltaFileName(copy.copy_id(), record.number())});
  }
}

}  // namespace hexad::storage
