#pragma once

#include <map>
#include <random>
#include <string>

#include "protocol/chunk.h"
#include "protocol/redo_operations.h"
#include "runtime/check.h"

namespace hexad::storage {

// Generates segment 0's chunks, and keeps the pages that they must produce. Copy it to keep a version.
class LogModel {
 public:
  // Overwrites random bytes of random pages below `page_count`, and sometimes initializes the page first.
  std::string CreateChunk(size_t record_count, PageIndex page_count) {
    ChunkBuilder builder;
    const Lsn previous = tail_;
    for (size_t count = 0; count < record_count; ++count) {
      const PageIndex index = random_() % page_count;
      std::string bytes(1 + random_() % max_write_bytes_, '\0');
      for (char& byte : bytes) byte = static_cast<char>(random_());
      std::string operations;
      if (random_() % 32 == 0) AppendInitialize(operations);
      AppendWriteBytes(operations, random_() % (kPagePayloadBytes - bytes.size()), bytes);
      Page& page = pages_[index];
      tail_ = last_lsn_ = last_lsn_ + 1;
      const RedoRecord record{tail_, {0, index}, page.version, true, operations};
      builder.AddRecord(record);
      HEXAD_CHECK(ApplyRedo(record, page).ok());
    }
    std::string chunk;
    builder.FinishChunk(0, previous, tail_, /*should_compress=*/true, chunk);
    return chunk;
  }

  // A chunk with one record, which need not apply. The model keeps no contents for the page.
  std::string CreateUncheckedChunk(PageIndex index, uint16_t page_version, std::string_view operations) {
    pages_.erase(index);
    ChunkBuilder builder;
    const Lsn previous = tail_;
    tail_ = last_lsn_ = last_lsn_ + 1;
    builder.AddRecord({tail_, {0, index}, page_version, true, operations});
    std::string chunk;
    builder.FinishChunk(0, previous, tail_, /*should_compress=*/true, chunk);
    return chunk;
  }

  // A chunk that frees the page, as an engine does.
  std::string CreateInitialization(PageIndex index) {
    std::string operations;
    AppendInitialize(operations);
    std::string chunk = CreateUncheckedChunk(index, 0, operations);
    HEXAD_CHECK(ApplyRedo({tail_, {0, index}, 0, true, operations}, pages_[index]).ok());
    return chunk;
  }

  // Larger writes make the pages less compressible.
  void SetMaxWriteBytes(size_t bytes) { max_write_bytes_ = bytes; }
  void OpenEpoch(Epoch epoch) { last_lsn_ = Lsn(epoch, 0); }

  [[nodiscard]] Lsn GetTail() const { return tail_; }
  [[nodiscard]] const std::map<PageIndex, Page>& GetPages() const { return pages_; }

 private:
  std::mt19937_64 random_{1};
  size_t max_write_bytes_ = 64;
  Lsn last_lsn_;
  Lsn tail_;
  std::map<PageIndex, Page> pages_;
};

}  // namespace hexad::storage
