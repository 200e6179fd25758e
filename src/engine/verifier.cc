#include "engine/verifier.h"

#include <map>
#include <memory>

#include "engine/error.h"
#include "runtime/fiber.h"

namespace hexad::engine {
namespace {

constexpr size_t kNodesPerYield = 32;

void Require(bool condition, PageId page_id, std::string_view fault) {
  if (!condition)
    throw Error(sql_state::kDataCorrupted, "page {} of segment {} {}", page_id.index, page_id.segment, fault);
}

class Verifier {
 public:
  explicit Verifier(Components& engine)
      : engine_(engine),
        context_{.loop = engine.loops.GetCurrentIndex()},
        reader_(engine.pool, context_),
        snapshot_(engine.snapshots) {
    snapshot_.Acquire(context_.loop);
    segment_count_ = engine.volume.GetSegmentCount();
    pages_per_segment_ = engine.volume.GetGeometry().pages_per_segment;
  }

  std::string VerifyAll() {
    VerifyNode(kDirectoryRootPage, {}, {});
    entry_count_ = 0;
    VerifyNode(kCatalogRootPage, {}, {});
    const auto live_trees = TreeDirectory::ListTrees(reader_, TreeState::kLive, snapshot_.GetLsn());
    for (const TreeLocation& location : live_trees) VerifyAllocatedNode(location.root, {}, {});
    const uint64_t live_entry_count = entry_count_;

    is_tree_dropped_ = true;
    const auto dropped_trees = TreeDirectory::ListTrees(reader_, TreeState::kDropped, snapshot_.GetLsn());
    for (const TreeLocation& location : dropped_trees) VerifyAllocatedNode(location.root, {}, {});

    for (SegmentId segment = 0; segment < segment_count_; ++segment) {
      for (uint32_t group = 0; group < PageGroup::CountPerSegment(pages_per_segment_); ++group) {
        VerifyBitmap({segment, group});
      }
    }
    return fmt::format("{} trees, {} entries, {} pages, {} dropped trees, at LSN {}", live_trees.size(),
                       live_entry_count, page_count_, dropped_trees.size(), snapshot_.GetLsn());
  }

 private:
  struct Bounds {
    std::string_view lower;
    std::optional<std::string_view> upper;
  };

  void MarkReached(PageId page_id) {
    const PageGroup group = PageGroup::FindContaining(page_id);
    Require(page_id.segment < segment_count_ && page_id.index < pages_per_segment_ &&
                page_id.index >= group.GetFirstAllocatableIndex(),
            page_id, "is referred to, but cannot be allocated");
    std::string& bits = reached_pages_[group.GetBitmapPage()];
    bits.resize(kRawDataBytes);
    char& byte = bits[GetBitmapByteIndex(page_id.index)];
    Require((byte & GetBitmapMask(page_id.index)) == 0, page_id, "is reachable twice");
    byte |= GetBitmapMask(page_id.index);
    ++page_count_;
  }

  void VerifyAllocatedNode(PageId page_id, std::optional<size_t> expected_level, Bounds bounds) {
    MarkReached(page_id);
    VerifyNode(page_id, expected_level, bounds);
  }

  void VerifyNode(PageId page_id, std::optional<size_t> expected_level, Bounds bounds) {
    if (++node_count_ % kNodesPerYield == 0) Yield();
    const auto node = std::make_unique_for_overwrite<Page>();
    reader_.CopyPage(page_id, snapshot_.GetLsn(), Access::kScan, *node);
    Require(IsWellFormedSlottedPage(*node), page_id, "has a malformed slot array");
    Require(!expected_level || GetLevel(*node) == *expected_level, page_id, "is not one level below its parent");
    const size_t payload_bytes = GetLevel(*node) == 0 ? sizeof(Stamp) : kPageIdBytes;
    for (size_t index = 0; index < GetCellCount(*node); ++index) {
      const std::string_view cell = GetCell(*node, index);
      Require(cell.size() > payload_bytes && GetCellKey(cell).end() + payload_bytes <= cell.end(), page_id,
              "has a truncated cell");
      const std::string_view key = GetCellKey(cell);
      Require(index == 0 || GetKey(*node, index - 1) < key, page_id, "has keys out of order");
      Require(key >= bounds.lower && (!bounds.upper || key < *bounds.upper), page_id,
              "has a key outside its parent's separators");
    }
    if (GetLevel(*node) == 0) {
      VerifyEntries(page_id, *node);
    } else {
      VerifyChildren(page_id, *node, bounds);
    }
  }

  void VerifyEntries(PageId page_id, const Page& leaf) {
    entry_count_ += GetCellCount(leaf);
    for (size_t index = 0; index < GetCellCount(leaf); ++index) {
      const LeafEntry entry = ParseLeafCell(GetCell(leaf, index));
      if (!entry.is_overflow) continue;
      Require(entry.value.size() > sizeof(uint32_t), page_id, "has a truncated overflow reference");
      const OverflowPages pages = reader_.ListOverflowPages(entry.value, snapshot_.GetLsn());
      Require(pages.data_pages.size() == (pages.value_bytes + kRawDataBytes - 1) / kRawDataBytes, page_id,
              "has an overflow reference whose size does not match its pages");
      for (const PageId overflow_page : pages.list_pages) MarkReached(overflow_page);
      for (const PageId overflow_page : pages.data_pages) MarkReached(overflow_page);
    }
  }

  void VerifyChildren(PageId page_id, const Page& node, Bounds bounds) {
    const size_t cell_count = GetCellCount(node);
    // Freeing a dropped tree empties its inner nodes.
    Require(cell_count == 0 ? is_tree_dropped_ : GetKey(node, 0) == bounds.lower, page_id,
            "does not start at its parent's separator");
    std::vector<PageId> children;
    for (size_t index = 0; index < cell_count; ++index) MarkReached(children.emplace_back(GetChild(node, index)));
    ReadAhead read_ahead(engine_.pool, context_.loop, Access::kScan);
    for (size_t index = 0; index < cell_count; ++index) {
      if (GetLevel(node) == 1) read_ahead.PrefetchAfter(children, index);
      VerifyNode(children[index], GetLevel(node) - 1,
                 {GetKey(node, index), index + 1 < cell_count ? GetKey(node, index + 1) : bounds.upper});
    }
  }

  void VerifyBitmap(PageGroup group) {
    Page bitmap;
    reader_.CopyPage(group.GetBitmapPage(), snapshot_.GetLsn(), Access::kScan, bitmap);
    std::string bits;
    if (auto entry = reached_pages_.extract(group.GetBitmapPage())) bits = std::move(entry.mapped());
    bits.resize(kRawDataBytes);
    if (bits == GetRawData(bitmap)) return;
    for (PageIndex index = group.number * kPagesPerGroup;; ++index) {
      const bool is_reached = (bits[GetBitmapByteIndex(index)] & GetBitmapMask(index)) != 0;
      Require(is_reached == IsAllocated(bitmap, index), {group.segment, index},
              is_reached ? "is reachable, but marked free" : "is marked allocated, but unreachable");
    }
  }

  Components& engine_;
  const CallContext context_;
  SnapshotReader reader_;
  Snapshot snapshot_;
  uint32_t segment_count_ = 0;
  uint32_t pages_per_segment_ = 0;

  // The bitmaps that the trees imply, by bitmap page.
  std::map<PageId, std::string> reached_pages_;
  bool is_tree_dropped_ = false;
  uint64_t node_count_ = 0;
  uint64_t page_count_ = 0;
  uint64_t entry_count_ = 0;
};

}  // namespace

absl::StatusOr<std::string> VerifyContents(Components& engine) {
  try {
    return Verifier(engine).VerifyAll();
  } catch (const Error& error) {
    const bool is_corrupt = std::string_view(error.sql_state) == sql_state::kDataCorrupted;
    return absl::Status(is_corrupt ? absl::StatusCode::kDataLoss : absl::StatusCode::kUnavailable, error.what());
  }
}

}  // namespace hexad::engine
