#pragma once

#include <optional>
#include <string>

#include "engine/btree/tree_cursor.h"
#include "engine/transaction/write_set.h"

namespace hexad::engine {

// Where, and at which position in the log, a transaction reads a tree's pages.
struct TreeVersion {
  PageId root;
  Lsn lsn;
};

// Merges a snapshot's entries with the writes that its transaction had made when the cursor was opened. Its session's
// fiber owns it.
class TransactionCursor final : public Cursor {
 public:
  struct Source {
    Transaction& transaction;
    WriteSet& write_set;
    SnapshotReader& reader;
    SnapshotManager& snapshots;
    // Null on a replica.
    MaintenanceQueue* maintenance;
  };

  // The cursor holds `snapshot` itself, and sees at most the first `visible_write_count` writes. Without a `version`,
  // the tree has no committed entries.
  TransactionCursor(const Source& source, const Snapshot& snapshot, size_t visible_write_count, TreeId tree,
                    std::optional<TreeVersion> version, KeyRange range, bool is_reverse);

  void ExpectFullRead() override {
    if (committed_) committed_->ExpectFullRead();
  }
  bool ReadNext(std::string_view& key, std::string_view& value) override;
  [[nodiscard]] size_t GetBufferBytes() const override {
    return own_value_.capacity() + (committed_ ? committed_->GetBufferBytes() : 0);
  }

 private:
  bool ReadMergedEntry(std::string_view& key, std::string_view& value);
  // Moves to the next own write in the range, if any.
  void AdvanceOwnWrite();

  Transaction& transaction_;
  WriteSet& write_set_;
  Snapshot snapshot_;
  const TreeId tree_;
  const bool is_reverse_;
  const size_t visible_write_count_;
  KeyRange range_;

  // Each side is advanced at the call after the one that consumed it, so the returned views stay valid.
  std::optional<TreeCursor> committed_;
  bool is_committed_consumed_ = true;
  bool has_committed_ = false;
  std::string_view committed_key_;
  std::string_view committed_value_;

  bool is_own_consumed_ = false;
  bool has_own_ = false;
  // Copies, since the write set changes between calls. There is no key before the first write.
  std::optional<std::string> own_key_;
  std::string own_value_;
  bool is_own_erase_ = false;
};

}  // namespace hexad::engine
