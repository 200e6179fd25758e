// Reads pages and entries as of a snapshot, on the writer and on replicas alike.
//
// The pages of one snapshot form a consistent tree whatever has happened to them since (splits, merges, reuse), so a
// descent needs no validation and holds one latch at a time.
#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "engine/btree/node.h"
#include "engine/btree/old_version_reader.h"
#include "engine/btree/overflow.h"
#include "engine/btree/tree_search.h"
#include "engine/cache/buffer_pool.h"

namespace hexad::engine {

// As a snapshot: whatever the page holds now. For pages that the caller knows no commit can change.
inline constexpr Lsn kCurrentVersion = Lsn::GetMax();

// The holder must not suspend or read another page.
struct PageView {
  // Empty if `page` is a private copy.
  SharedLatch latch;
  const Page& page;
};

// For one fiber, which holds the snapshots that it passes. Methods may suspend and throw Error.
class SnapshotReader {
 public:
  // Old versions are read ahead only with a `read_ahead_quota`.
  SnapshotReader(BufferPool& pool, const CallContext& context, MemoryQuota* read_ahead_quota = nullptr)
      : pool_(pool), context_(context), old_version_reader_(pool, context, read_ahead_quota) {}

  BufferPool& GetPool() { return pool_; }
  OldVersionReader& GetOldVersionReader() { return old_version_reader_; }
  [[nodiscard]] LoopIndex GetLoop() const { return context_.loop; }

  PageView ReadPage(PageId page_id, Lsn snapshot);
  void CopyPage(PageId page_id, Lsn snapshot, Access access, Page& result);

  // The leaf that covers `key`. It may be partial.
  PageView ReadLeaf(PageId root, std::string_view key, Lsn snapshot);
  // A valid `hint` saves the descent, unless its leaf has changed since the snapshot.
  bool ReadEntry(PageId root, std::string_view key, Lsn snapshot, std::string& value, const LeafHint& hint = {});
  // As Transaction::EstimateRangeFraction.
  double EstimateRangeFraction(PageId root, const KeyRange& range, Lsn snapshot);
  OverflowPages ListOverflowPages(std::string_view reference, Lsn snapshot);
  // Replaces an overflow reference with the value that it refers to.
  void ExpandReference(Lsn snapshot, std::string& value);

  // Frees the copies of old page versions.
  void DiscardOldVersions();

  // The highest LSN of the page versions that have been read since the last reset.
  [[nodiscard]] Lsn GetNewestPageLsn() const { return newest_page_lsn_; }
  void ResetNewestPageLsn(Lsn lsn = {}) { newest_page_lsn_ = lsn; }

 private:
  struct OldVersion {
    PageId page_id;
    Lsn snapshot;
    uint64_t last_use = 0;
    std::unique_ptr<Page> page;
  };

  void RecordRead(const Page& page) { newest_page_lsn_ = std::max(newest_page_lsn_, page.lsn); }
  // Every view is created by this.
  PageView CreateView(SharedLatch latch, const Page& page) {
    RecordRead(page);
    return {std::move(latch), page};
  }
  PageView ReadCell(PageId page_id, std::string_view key, Lsn snapshot);
  std::optional<PageView> FindOldVersion(PageId page_id, Lsn snapshot);
  // The page in `latch` as of `snapshot`.
  PageView GetVersion(SharedLatch latch, Lsn snapshot);
  PageView ReadHintedLeaf(PageId root, std::string_view key, Lsn snapshot, const LeafHint& hint);
  // The share of the leaves that precede the one that covers `key`, or the last one if `key` is absent.
  double EstimateLeafPosition(PageId root, std::optional<std::string_view> key, Lsn snapshot);

  BufferPool& pool_;
  const CallContext& context_;
  OldVersionReader old_version_reader_;
  // Repeated descents at an old snapshot would otherwise rebuild the same inner nodes.
  std::array<OldVersion, 8> old_versions_;
  std::shared_ptr<const Page> uncached_cell_;
  // Zero while `old_versions_` is empty.
  uint64_t use_count_ = 0;
  Lsn newest_page_lsn_;
};

// The reads during its life do not count for GetNewestPageLsn. For the pages of the catalog and of the directory, which
// hold the entries of many tables.
class UnobservedReadScope {
 public:
  explicit UnobservedReadScope(SnapshotReader& reader) : reader_(reader) {}
  UnobservedReadScope(const UnobservedReadScope&) = delete;
  UnobservedReadScope& operator=(const UnobservedReadScope&) = delete;
  ~UnobservedReadScope() { reader_.ResetNewestPageLsn(newest_page_lsn_); }

 private:
  SnapshotReader& reader_;
  const Lsn newest_page_lsn_ = reader_.GetNewestPageLsn();
};

}  // namespace hexad::engine
