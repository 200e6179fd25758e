#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/page.h"

namespace hexad {

inline constexpr size_t kMaxRedoOperationBytes = size_t{64} << 10;

// One change to one page. A view: it does not own `operations`.
struct RedoRecord {
  Lsn lsn;
  PageId page;
  // Page::version that the page must have before this record. Ignored if the first operation initializes the page.
  uint16_t page_version = 0;
  // Set on the last record of a transaction.
  bool ends_transaction = false;
  // At most kMaxRedoOperationBytes, encoded as protocol/redo_operations.h describes.
  std::string_view operations;
};

// The records of one transaction, before they have LSNs. Reusable: Clear keeps the capacity.
class RedoTransaction {
 public:
  struct Entry {
    PageId page;
    uint32_t operation_bytes;
    uint16_t page_version;
  };

  void AddRecord(PageId page, uint16_t page_version, std::string_view operations) {
    entries_.push_back({page, static_cast<uint32_t>(operations.size()), page_version});
    operations_.append(operations);
  }

  void ReserveOperations(size_t byte_count) { operations_.reserve(byte_count); }

  void Clear() {
    entries_.clear();
    operations_.clear();
  }

  [[nodiscard]] std::span<const Entry> GetEntries() const { return entries_; }
  // The operations of all entries, concatenated in order.
  [[nodiscard]] std::string_view GetOperations() const { return operations_; }

 private:
  std::vector<Entry> entries_;
  std::string operations_;
};

}  // namespace hexad
