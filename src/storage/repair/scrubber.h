#pragma once

#include <optional>
#include <string>

#include "storage/copy/copy_store.h"
#include "storage/repair/peer_directory.h"

namespace hexad::storage {

// Verifies all stored pages in turn, slowly, and repairs from a peer every page that it or any read found damaged.
// After a restart it resumes from the position in the manifest. It also verifies the files that only a start reads
// (storage/repair/file_check.h), and has the damaged ones replaced.
// It fails a copy whose files cannot be read, and ends the process if the WAL cannot. It belongs to the main loop.
class Scrubber {
 public:
  Scrubber(CopyStore& store, const StorageOptions& options, PeerDirectory& peers);

  void Start();

  [[nodiscard]] uint64_t GetRepairedPageCount() const { return repaired_page_count_; }

 private:
  void VerifyNextPages();
  void VerifyFiles();
  void CheckWal();
  // Finds out whether the next invalid page is valid on most copies, which means that the fault is this copy's.
  void CheckNextInvalidPage();
  // Replaces the damaged pages and the damaged files, in one commit.
  void RepairCopy(SegmentCopy& copy);
  // Returns false, and fails the copy unless descriptors are short, if more than `pages` is unreadable.
  bool CheckFilesAreReadable(SegmentCopy& copy, std::span<const PageIndex> pages);
  // Writes the intact images of the first damaged files again, and reports the others as damaged pages.
  void CopyDamagedFiles(SegmentCopy& copy, PageFileWriter& writer, std::set<PageIndex>& pages_to_fetch);
  // Asks the peers from `member_index` on, and leaves that at the one that answered. Once any copy's page is known to
  // be invalid, it asks all peers, and returns what most full voters have, or nothing after a tie.
  std::optional<std::string> FetchPage(const SegmentCopy& copy, PageIndex page, size_t& member_index);

  CopyStore& store_;
  const StorageOptions& options_;
  PeerDirectory& peers_;
  PageId next_page_;
  PageId next_invalid_page_;
  uint64_t repaired_page_count_ = 0;
};

}  // namespace hexad::storage
