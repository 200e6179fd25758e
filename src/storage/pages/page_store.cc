#include "storage/pages/page_store.h"

#include <algorithm>
#include <utility>

#include "protocol/checksum.h"
#include "runtime/check.h"
#include "storage/pages/page_image.h"

namespace hexad::storage {
namespace {

constexpr PageIndex kGroupPageCount = 16;
constexpr size_t kSmallFileDivisor = 4;

bool IsSmallFile(uint64_t image_bytes, const StorageOptions& options) {
  return image_bytes < options.max_page_file_bytes / kSmallFileDivisor;
}

// An LSN is never reused (I1), so it identifies the contents of a page that is not invalid.
uint32_t ComputeVersionHash(Lsn lsn, bool is_invalid) {
  return ComputeChecksum({reinterpret_cast<const char*>(&lsn), sizeof lsn}) ^ (is_invalid ? 1 : 0);
}

}  // namespace

PageStore::PageStore(Environment& environment, const StorageOptions& options, SegmentId segment, uint64_t copy_id)
    : environment_(environment), options_(options), segment_(segment), copy_id_(copy_id) {}

bool ImageLocation::IsExpectedImage(std::string_view image) const {
  if (extent.file == nullptr) return true;
  if (!IsValidPageImage(segment, image)) return false;
  const PageImageHeader header = GetPageImageHeader(image);
  return header.page_index == page && ComputeVersionHash(header.lsn, header.is_invalid) == version_hash;
}

ImageLocation PageStore::LocateImage(PageIndex page) const {
  if (!HasPage(page)) return {segment_, page};
  const Location location = locations_[page];
  return {segment_,
          page,
          {slots_[location.slot].file, location.slot, location.offset, location.size},
          version_hashes_[page]};
}

StoredImages PageStore::ReadImages(std::span<const PageIndex> pages) const {
  // The table may change during the read.
  std::vector<ImageLocation> locations(pages.size());
  std::ranges::transform(pages, locations.begin(), [this](PageIndex page) { return LocateImage(page); });
  std::vector<Extent> extents(pages.size());
  std::ranges::transform(locations, extents.begin(), &ImageLocation::extent);
  StoredImages stored{ReadExtents(extents)};
  for (size_t index = 0; index < pages.size(); ++index) {
    if (locations[index].IsExpectedImage(stored.images[index])) continue;
    stored.images[index].clear();
    stored.damaged_pages.push_back(pages[index]);
  }
  return stored;
}

size_t PageStore::FindSlot(uint64_t file_number) const {
  const auto has_file = [&](const Slot& slot) { return slot.file != nullptr && slot.record.number() == file_number; };
  return std::ranges::find_if(slots_, has_file) - slots_.begin();
}

std::set<size_t> PageStore::FindSlotsOfPages(std::span<const PageIndex> pages) const {
  std::set<size_t> slot_indexes;
  for (const PageIndex page : pages) {
    if (HasPage(page)) slot_indexes.insert(locations_[page].slot);
  }
  return slot_indexes;
}

bool PageStore::MarkFileDamaged(uint64_t file_number) {
  const size_t slot_index = FindSlot(file_number);
  return slot_index < slots_.size() && damaged_slot_indexes_.insert(slot_index).second;
}

std::vector<pb::PageFileRecord> PageStore::ListFilesOfPages(std::span<const PageIndex> pages) const {
  std::vector<pb::PageFileRecord> records;
  for (const size_t index : FindSlotsOfPages(pages)) records.push_back(slots_[index].record);
  return records;
}

absl::Status PageStore::CheckFiles(std::span<const PageIndex> pages) const {
  // Copied, because the slots may change during a read.
  std::vector<Slot> slots;
  for (const size_t index : FindSlotsOfPages(pages)) slots.push_back(slots_[index]);
  for (const Slot& slot : slots) {
    HEXAD_RETURN_IF_ERROR(ReadBlocks(*slot.file, slot.record.index_offset(), kDiskBlockBytes).status());
  }
  return absl::OkStatus();
}

bool PageStore::MayBeNewer(PageIndex page, Lsn lsn) const {
  // Scattered changes reach every group, but are in files of their own until those are cleaned.
  return HasPage(page) &&
         std::min(group_lsns_[page / kGroupPageCount], slots_[locations_[page].slot].highest_lsn) > lsn;
}

std::vector<PageIndex> PageStore::ListPages(PageIndex begin, PageIndex end, Lsn changed_after) const {
  std::vector<PageIndex> pages;
  for (PageIndex page = begin; page < std::min(end, GetPageLimit()); ++page) {
    if (MayBeNewer(page, changed_after)) pages.push_back(page);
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
      version_hashes_.resize(locations_.size());
      group_lsns_.resize(entry.page_index / kGroupPageCount + size_t{1});
    }
    Location& location = locations_[entry.page_index];
    slots_[location.slot].live_bytes -= location.size;
    location = {slot_index, kPageFileFormatTag.size() + slot.image_bytes, entry.image_bytes};
    version_hashes_[entry.page_index] = ComputeVersionHash(entry.lsn, entry.is_invalid != 0);
    slot.image_bytes += entry.image_bytes;
    slot.live_bytes += entry.image_bytes;
    if (entry.is_invalid != 0) {
      invalid_pages_.insert(entry.page_index);
    } else {
      invalid_pages_.erase(entry.page_index);
    }
    Lsn& group_lsn = group_lsns_[entry.page_index / kGroupPageCount];
    group_lsn = std::max(group_lsn, entry.lsn);
    slot.highest_lsn = std::max(slot.highest_lsn, entry.lsn);
  }
  highest_lsn_ = std::max(highest_lsn_, slot.highest_lsn);

  stored_bytes_ = live_bytes_ = largest_file_bytes_ = small_file_count_ = 0;
  for (Slot& other : slots_) {
    if (other.file == nullptr) continue;
    if (other.live_bytes == 0) {
      obsolete_files.push_back({GetPageFileName(copy_id_, other.record.number()), other.file});
      damaged_slot_indexes_.erase(&other - slots_.data());
      other = {};
      continue;
    }
    stored_bytes_ += other.image_bytes;
    live_bytes_ += other.live_bytes;
    largest_file_bytes_ = std::max(largest_file_bytes_, other.image_bytes);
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
