#include "storage/pages/page_store.h"

#include <algorithm>
#include <utility>

#include "runtime/check.h"
#include "storage/pages/page_image.h"

namespace hexad::storage {
namespace {

constexpr PageIndex kGroupPageCount = 16;
constexpr size_t kSmallFileDivisor = 4;

bool IsSmallFile(uint64_t image_bytes, const StorageOptions& options) {
  return image_bytes < options.max_page_file_bytes / kSmallFileDivisor;
}

}  // namespace

PageStore::PageStore(Environment& environment, const StorageOptions& options, SegmentId segment, uint64_t copy_id)
    : environment_(environment), options_(options), segment_(segment), copy_id_(copy_id) {}

bool ImageLocation::IsExpectedImage(std::string_view image) const {
  return extent.file == nullptr || (IsValidPageImage(segment, image) && GetPageImageHeader(image).page_index == page);
}

ImageLocation PageStore::LocateImage(PageIndex page) const {
  if (page >= locations_.size() || locations_[page].size == 0) return {segment_, page};
  const Location location = locations_[page];
  return {segment_, page, {slots_[location.slot].file, location.slot, location.offset, location.size}};
}

StoredImages PageStore::ReadImages(std::span<const PageIndex> pages) const {
  std::vector<Extent> extents(pages.size());
  for (size_t index = 0; index < pages.size(); ++index) extents[index] = LocateImage(pages[index]).extent;
  StoredImages stored{ReadExtents(extents)};
  for (size_t index = 0; index < pages.size(); ++index) {
    if (ImageLocation{segment_, pages[index], extents[index]}.IsExpectedImage(stored.images[index])) continue;
    stored.images[index].clear();
    stored.damaged_pages.push_back(pages[index]);
  }
  return stored;
}

absl::Status PageStore::CheckFiles(std::span<const PageIndex> pages) const {
  std::set<size_t> slot_indexes;
  for (const PageIndex page : pages) {
    if (page < locations_.size() && locations_[page].size > 0) slot_indexes.insert(locations_[page].slot);
  }
  // Copied, because the slots may change during a read.
  std::vector<Slot> slots;
  slots.reserve(slot_indexes.size());
  for (const size_t index : slot_indexes) slots.push_back(slots_[index]);
  for (const Slot& slot : slots) {
    HEXAD_RETURN_IF_ERROR(ReadBlocks(*slot.file, slot.record.index_offset(), kDiskBlockBytes).status());
  }
  return absl::OkStatus();
}

std::vector<PageIndex> PageStore::ListPages(PageIndex begin, PageIndex end, Lsn changed_after) const {
  std::vector<PageIndex> pages;
  for (PageIndex page = begin; page < std::min(end, GetPageLimit()); ++page) {
    if (locations_[page].size > 0 && group_lsns_[page / kGroupPageCount] > changed_after) pages.push_back(page);
  }
  return pages;
}

uint64_t PageStore::GetImageBytes(std::span<const PageIndex> pages) const {
  uint64_t total_bytes = 0;
  for (const PageIndex page : pages) total_bytes += locations_[page].size;
  return total_bytes;
}

void PageStore::InstallFile(const PageFile& file, std::vector<ObsoleteFile>& obsolete_files) {
  const size_t slot_index = std::ranges::find(slots_, nullptr, &Slot::file) - slots_.begin();
  if (slot_index == slots_.size()) slots_.emplace_back();
  Slot& slot = slots_[slot_index] = {file.record, file.file};
  next_file_number_ = file.record.number() + 1;

  for (const PageFileEntry& entry : file.entries) {
    if (entry.page_index >= locations_.size()) {
      locations_.resize(entry.page_index + size_t{1});
      group_lsns_.resize(entry.page_index / kGroupPageCount + size_t{1});
    }
    Location& location = locations_[entry.page_index];
    slots_[location.slot].live_bytes -= location.size;
    location = {slot_index, kPageFileFormatTag.size() + slot.image_bytes, entry.image_bytes};
    slot.image_bytes += entry.image_bytes;
    slot.live_bytes += entry.image_bytes;
    if (entry.is_invalid != 0) {
      invalid_pages_.insert(entry.page_index);
    } else {
      invalid_pages_.erase(entry.page_index);
    }
    Lsn& group_lsn = group_lsns_[entry.page_index / kGroupPageCount];
    group_lsn = std::max(group_lsn, entry.lsn);
    highest_lsn_ = std::max(highest_lsn_, entry.lsn);
  }

  stored_bytes_ = live_bytes_ = small_file_count_ = 0;
  for (Slot& other : slots_) {
    if (other.file == nullptr) continue;
    if (other.live_bytes == 0) {
      obsolete_files.push_back({GetPageFileName(copy_id_, other.record.number()), other.file});
      other = {};
      continue;
    }
    stored_bytes_ += other.image_bytes;
    live_bytes_ += other.live_bytes;
    small_file_count_ += IsSmallFile(other.image_bytes, options_) ? 1 : 0;
  }
}

void PageStore::AbandonFiles(std::vector<ObsoleteFile>& obsolete_files) const {
  for (const Slot& slot : slots_) {
    if (slot.file != nullptr) obsolete_files.push_back({GetPageFileName(copy_id_, slot.record.number()), slot.file});
  }
}

std::vector<FileUsage> PageStore::ListFileUsage() const {
  std::vector<FileUsage> files;
  for (size_t index = 0; index < slots_.size(); ++index) {
    if (slots_[index].file != nullptr) files.push_back({index, slots_[index].image_bytes, slots_[index].live_bytes});
  }
  return files;
}

std::vector<PageIndex> PageStore::ListPagesInFiles(std::span<const size_t> slot_indexes) const {
  std::vector<bool> is_selected(slots_.size());
  for (const size_t index : slot_indexes) is_selected[index] = true;
  std::vector<PageIndex> pages;
  for (PageIndex page = 0; page < GetPageLimit(); ++page) {
    if (locations_[page].size > 0 && is_selected[locations_[page].slot]) pages.push_back(page);
  }
  return pages;
}

std::vector<pb::PageFileRecord> PageStore::ListFiles() const {
  std::vector<pb::PageFileRecord> records;
  for (const Slot& slot : slots_) {
    if (slot.file != nullptr) records.push_back(slot.record);
  }
  std::ranges::sort(records, {}, &pb::PageFileRecord::number);
  return records;
}

}  // namespace hexad::storage
