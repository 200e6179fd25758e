#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "storage/file_remover.h"
#include "storage/pages/page_file.h"

namespace hexad::storage {

struct StoredImages {
  // One for each requested page; empty if the page was never written, or is damaged.
  std::vector<std::string> images;
  std::vector<PageIndex> damaged_pages;
};

// Where a page's newest image was when it was located. It keeps that image readable, from any loop.
struct ImageLocation {
  SegmentId segment = 0;
  PageIndex page = 0;
  Extent extent;
  // Of the image's LSN and invalid flag, as the file's index has them.
  uint32_t version_hash = 0;

  // True if `image`, which was read from `extent`, is the one that was written there, or the page was never written.
  // A checksum alone would also pass an older image, which a lost or misdirected write leaves in a reused block.
  [[nodiscard]] bool IsExpectedImage(std::string_view image) const;
};

struct FileUsage {
  // Names the file until the next one is installed.
  size_t slot_index = 0;
  uint64_t image_bytes = 0;
  uint64_t live_bytes = 0;
};

// One copy's stored pages, log-structured: a write adds files, and a table of 12.5 bytes for each page locates its
// newest image. No stored byte is overwritten, so a crash tears no page. See journal/decisions/page_store.md.
//
// Only the node's main loop changes it. Another loop may call const methods while nothing does.
class PageStore {
 public:
  PageStore(Environment& environment, const StorageOptions& options, SegmentId segment, uint64_t copy_id);

  [[nodiscard]] bool HasPage(PageIndex page) const { return page < locations_.size() && locations_[page].size > 0; }
  [[nodiscard]] ImageLocation LocateImage(PageIndex page) const;
  // Suspends, after it has located the images.
  [[nodiscard]] StoredImages ReadImages(std::span<const PageIndex> pages) const;
  // Reads another block of each file that holds one of `pages`. An error means that more than those pages is
  // unreadable. Suspends.
  [[nodiscard]] absl::Status CheckFiles(std::span<const PageIndex> pages) const;
  // Notes that a start could not load the file. Returns false if that is known already, or the file is no longer in
  // use.
  bool MarkFileDamaged(uint64_t file_number);
  // The slot indexes of those files. Each stays until all of its pages have been written again.
  [[nodiscard]] const std::set<size_t>& GetDamagedFiles() const { return damaged_slot_indexes_; }
  [[nodiscard]] bool HasFile(uint64_t file_number) const { return FindSlot(file_number) < slots_.size(); }
  // The files that hold the newest images of `pages`.
  [[nodiscard]] std::set<size_t> FindSlotsOfPages(std::span<const PageIndex> pages) const;
  [[nodiscard]] std::vector<pb::PageFileRecord> ListFilesOfPages(std::span<const PageIndex> pages) const;
  // The stored pages for which IsPageInvalid holds.
  [[nodiscard]] const std::set<PageIndex>& GetInvalidPages() const { return invalid_pages_; }
  // False if the page is not stored, and for most pages whose LSN is at most `lsn`.
  [[nodiscard]] bool MayBeNewer(PageIndex page, Lsn lsn) const;
  // The pages in [begin, end) that may be newer than `changed_after`.
  [[nodiscard]] std::vector<PageIndex> ListPages(PageIndex begin, PageIndex end, Lsn changed_after) const;
  // `pages` are stored.
  [[nodiscard]] uint64_t GetImageBytes(std::span<const PageIndex> pages) const;
  // Above the index of every stored page.
  [[nodiscard]] PageIndex GetPageLimit() const { return locations_.size(); }

  // The highest LSN of any image that was installed.
  [[nodiscard]] Lsn GetHighestLsn() const { return highest_lsn_; }

  // At most one writer may exist, until its files are installed or discarded.
  [[nodiscard]] PageFileWriter CreateWriter(const PageWriteResources& resources) const {
    return {environment_, options_, resources, copy_id_, next_file_number_};
  }
  [[nodiscard]] uint64_t GetNextFileNumber() const { return next_file_number_; }
  // Makes the file's images current. Appends the files that this leaves unused to `obsolete_files`.
  void InstallFile(const PageFile& file, std::vector<ObsoleteFile>& obsolete_files);
  // Appends every file to `obsolete_files`. They stay readable as long as the store exists.
  void AbandonFiles(std::vector<ObsoleteFile>& obsolete_files) const;

  [[nodiscard]] std::vector<FileUsage> ListFileUsage() const;
  // The pages whose newest images are in these files.
  [[nodiscard]] std::vector<PageIndex> ListPagesInFiles(std::span<const size_t> slot_indexes) const;
  // The size of the images in the largest file.
  [[nodiscard]] uint64_t GetLargestFileBytes() const { return largest_file_bytes_; }
  // Files of less than a quarter of the maximum size.
  [[nodiscard]] size_t GetSmallFileCount() const { return small_file_count_; }

  // Oldest first.
  [[nodiscard]] std::vector<pb::PageFileRecord> ListFiles() const;
  [[nodiscard]] uint64_t GetStoredBytes() const { return stored_bytes_; }
  [[nodiscard]] uint64_t GetLiveBytes() const { return live_bytes_; }

 private:
  struct Location {
    uint64_t slot : 20 = 0;
    uint64_t offset : 30 = 0;
    // 0 for a page that was never written.
    uint64_t size : 14 = 0;
  };

  // Unused if `file` is null.
  struct Slot {
    pb::PageFileRecord record;
    std::shared_ptr<File> file;
    uint64_t image_bytes = 0;
    uint64_t live_bytes = 0;
    // Of its images.
    Lsn highest_lsn;
  };

  // slots_.size() if the file is not in use.
  [[nodiscard]] size_t FindSlot(uint64_t file_number) const;

  Environment& environment_;
  const StorageOptions& options_;
  const SegmentId segment_;
  const uint64_t copy_id_;

  // By page index.
  std::vector<Location> locations_;
  // By page index. See ImageLocation.
  std::vector<uint32_t> version_hashes_;
  // The highest page LSN in each group of consecutive pages.
  std::vector<Lsn> group_lsns_;
  Lsn highest_lsn_;
  std::set<PageIndex> invalid_pages_;
  std::vector<Slot> slots_;
  std::set<size_t> damaged_slot_indexes_;
  uint64_t next_file_number_ = 1;
  uint64_t stored_bytes_ = 0;
  uint64_t live_bytes_ = 0;
  uint64_t largest_file_bytes_ = 0;
  size_t small_file_count_ = 0;
};

}  // namespace hexad::storage
