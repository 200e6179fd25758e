#pragma once

#include <optional>
#include <string>

#include "storage/copy/copy_store.h"
#include "storage/repair/peer_directory.h"

namespace hexad::storage {

// Verifies all stored pages in turn, slowly, and repairs from a peer every page that it or any read found damaged.
// After a restart it resumes from the position in the manifest.
// It fails a copy whose files cannot be read, and ends the process if the WAL cannot. It belongs to the main loop.
class Scrubber {
 public:
  Scrubber(CopyStore& store, const StorageOptions& options, PeerDirectory& peers);

  void Start();

  [[nodiscard]] uint64_t GetRepairedPageCount() const { return repaired_page_count_; }

 private:
  void VerifyNextPages();
  void CheckWal();
  // Looks for a peer on which the next invalid page is valid, which means that the fault is this copy's.
  void CheckNextInvalidPage();
  void RepairPages(SegmentCopy& copy);
  // Asks the peers from `member_index` on, and leaves that at the one that answered. Returns an invalid page only if no
  // peer has supplied a valid one.
  std::optional<std::string> FetchPage(const SegmentCopy& copy, PageIndex page, size_t& member_index);

  CopyStore& store_;
  const StorageOptions& options_;
  PeerDirectory& peers_;
  PageId next_page_;
  PageId next_invalid_page_;
  uint64_t repaired_page_count_ = 0;
};

}  // namespace hexad::storage
