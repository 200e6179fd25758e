#pragma once

#include <optional>
#include <string>

#include "storage/copy/copy_store.h"
#include "storage/repair/peer_directory.h"

namespace hexad::storage {

// Verifies all stored pages in turn, slowly, and repairs from a peer every page that it or any read found damaged.
// Use it on the main loop.
class Scrubber {
 public:
  Scrubber(CopyStore& store, const StorageOptions& options, PeerDirectory& peers);

  void Start();

  [[nodiscard]] uint64_t GetRepairedPageCount() const { return repaired_page_count_; }

 private:
  void VerifyNextPages();
  void RepairPages(SegmentCopy& copy);
  // Asks the peers from `member_index` on, and leaves that at the one that answered.
  std::optional<std::string> FetchPage(const SegmentCopy& copy, PageIndex page, size_t& member_index);

  CopyStore& store_;
  const StorageOptions& options_;
  PeerDirectory& peers_;
  PageId next_page_;
  uint64_t repaired_page_count_ = 0;
};

}  // namespace hexad::storage
