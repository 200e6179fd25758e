#include "engine/maintenance/verifier.h"

#include <algorithm>
#include <map>
#include <memory>

#include "engine/error.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::engine {
namespace {

constexpr size_t kNodesPerYield = 32;
// Without progress in between.
constexpr size_t kMaxExpiredSnapshotCount = 8;

void Require(bool condition, PageId page_id, std::string_view fault) {
  if (!condition)
    throw Error(sql_state::kDataCorrupted, "page {} of segment {} {}", page_id.index, page_id.segment, fault);
}

// Sets the bit of the page at `index` in the raw data of a bitmap. Returns false if it was already set.
bool SetBit(std::string& bits, PageIndex index) {
  bits.resize(kRawDataBytes);
  char& byte = bits[GetBitmapByteIndex(index)];
  const bool was_clear = (byte & GetBitmapMask(index)) == 0;
  byte |= GetBitmapMask(index);
  return was_clear;
}

// Visits the trees by id and key, and then the bitmaps, so that it can resume at another snapshot.
class Verifier {
 public:
  explicit Verifier(Components& engine)
      : engine_(engine),
        context_{.loop = engine.loops.GetCurrentIndex()},
        reader_(engine.pool, context_),
        snapshot_(engine.snapshots),
        pages_per_segment_(engine.volume.GetGeometry().pages_per_segment) {
    RenewSnapshot();
    first_snapshot_lsn_ = snapshot_.GetLsn();
  }

  std::string VerifyAll() {
    while (!TryVerifyRemainder()) RenewSnapshot();
    const std::string counts = fmt::format("{} trees, {} entries, {} pages, {} dropped trees", live_tree_count_,
                                           entry_count_, page_count_, dropped_tree_count_);
    if (snapshot_.GetLsn() == first_snapshot_lsn_) return fmt::format("{}, at LSN {}", counts, first_snapshot_lsn_);
    return fmt::format(
        "{}, at several snapshots from LSN {} to {}. To also rule out a page that distant keys both refer to, verify "
        "while writes are paused",
        counts, first_snapshot_lsn_, snapshot_.GetLsn());
  }

 private:
  struct Bounds {
    std::string_view lower;
    std::optional<std::string_view> upper;
  };
  struct GroupAtSnapshot {
    Page bitmap;
    std::string reached_bits;
  };

  void RenewSnapshot() {
    snapshot_.Acquire(context_.loop);
    segment_count_ = engine_.volume.GetSegmentCount();
    groups_.clear();
  }

  // Returns false if the snapshot has expired.
  bool TryVerifyRemainder() {
    try {
      if (!are_trees_verified_) VerifyRemainingTrees();
      are_trees_verified_ = true;
      const uint32_t group_count = PageGroup::CountPerSegment(pages_per_segment_);
      for (; next_group_index_ < segment_count_ * group_count; ++next_group_index_) {
        VerifyBitmap({next_group_index_ / group_count, next_group_index_ % group_count});
        expired_snapshot_count_ = 0;
      }
      return true;
    } catch (const Error& error) {
      if (std::string_view(error.sql_state) != sql_state::kSnapshotTooOld) throw;
      if (++expired_snapshot_count_ == kMaxExpiredSnapshotCount) {
        throw Error(sql_state::kSnapshotTooOld,
                    "{} snapshots in a row expired during one page of the B-tree check. Reduce the write load, or "
                    "raise max_snapshot_age and redo_memory: {}",
                    expired_snapshot_count_, error.what());
      }
      RecordProbe("engine.verify_snapshot_renewed");
      return false;
    }
  }

  // Live and dropped trees are visited in one order, so that none is missed by changing its state.
  void VerifyRemainingTrees() {
    VerifyTree({kDirectoryTree, kDirectoryRootPage}, TreeState::kLive);
    VerifyTree({kCatalogTree, kCatalogRootPage}, TreeState::kLive);
    std::multimap<TreeId, std::pair<TreeLocation, TreeState>> trees;
    for (const TreeState state : {TreeState::kLive, TreeState::kDropped}) {
      const std::vector<TreeLocation> locations = TreeDirectory::ListTrees(reader_, state, snapshot_.GetLsn());
      (state == TreeState::kLive ? live_tree_count_ : dropped_tree_count_) = locations.size();
      for (const TreeLocation& location : locations) trees.emplace(location.tree, std::pair(location, state));
    }
    for (const auto& [tree, entry] : trees) {
      Require(trees.count(tree) == 1, entry.first.root, "is the root of a tree that is both live and dropped");
      VerifyTree(entry.first, entry.second);
    }
  }

  void VerifyTree(const TreeLocation& location, TreeState state) {
    if (location.tree < current_tree_) return;
    if (std::exchange(current_tree_, location.tree) != location.tree) next_key_.clear();
    is_tree_dropped_ = state == TreeState::kDropped;
    if (location.tree > kCatalogTree) MarkReached(location.root);
    VerifyNode(location.root, {}, {});
    ++current_tree_;
    next_key_.clear();
  }

  GroupAtSnapshot& LoadGroup(PageGroup group) {
    const auto [entry, is_new] = groups_.try_emplace(group.GetBitmapPage());
    if (is_new) reader_.CopyPage(entry->first, snapshot_.GetLsn(), Access::kScan, entry->second.bitmap);
    return entry->second;
  }

  void MarkReached(PageId page_id) {
    const PageGroup group = PageGroup::FindContaining(page_id);
    Require(page_id.segment < segment_count_ && page_id.index < pages_per_segment_ &&
                page_id.index >= group.GetFirstAllocatableIndex(),
            page_id, "is referred to, but cannot be allocated");
    GroupAtSnapshot& state = LoadGroup(group);
    Require(SetBit(state.reached_bits, page_id.index), page_id, "is reachable twice");
    Require(IsAllocated(state.bitmap, page_id.index), page_id, "is reachable, but marked free");
    if (SetBit(ever_reached_bits_[group.GetBitmapPage()], page_id.index)) ++page_count_;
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
      if (bounds.upper) next_key_ = *bounds.upper;
      expired_snapshot_count_ = 0;
    } else {
      VerifyChildren(page_id, *node, bounds);
    }
  }

  void VerifyEntries(PageId page_id, const Page& leaf) {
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
    if (current_tree_ != kDirectoryTree && !is_tree_dropped_) {
      entry_count_ += GetCellCount(leaf) - SearchCells(leaf, next_key_).index;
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
      if (index + 1 < cell_count && GetKey(node, index + 1) <= next_key_) continue;
      if (GetLevel(node) == 1) read_ahead.PrefetchAfter(children, index);
      VerifyNode(children[index], GetLevel(node) - 1,
                 {GetKey(node, index), index + 1 < cell_count ? GetKey(node, index + 1) : bounds.upper});
    }
  }

  // A page that was allocated after the first snapshot may belong to keys that had already been visited. Any other has
  // belonged to the same keys throughout, so it must have been reached.
  void VerifyBitmap(PageGroup group) {
    const Page& bitmap = LoadGroup(group).bitmap;
    std::string& bits = ever_reached_bits_[group.GetBitmapPage()];
    bits.resize(kRawDataBytes);
    if (bits == GetRawData(bitmap)) return;
    for (PageIndex index = group.number * kPagesPerGroup; index < (group.number + 1) * kPagesPerGroup; ++index) {
      if (!IsAllocated(bitmap, index) || (bits[GetBitmapByteIndex(index)] & GetBitmapMask(index)) != 0) continue;
      const PageId page_id{group.segment, index};
      Require(snapshot_.GetLsn() > first_snapshot_lsn_ && index < pages_per_segment_ &&
                  engine_.pool.LatchShared(page_id, context_, Access::kScan).GetPage().lsn > first_snapshot_lsn_,
              page_id, "is marked allocated, but unreachable");
    }
    Yield();
  }

  Components& engine_;
  const CallContext context_;
  SnapshotReader reader_;
  Snapshot snapshot_;
  const uint32_t pages_per_segment_;
  Lsn first_snapshot_lsn_;
  size_t expired_snapshot_count_ = 0;

  // For the current snapshot. Groups are keyed by their bitmap page.
  uint32_t segment_count_ = 0;
  std::map<PageId, GroupAtSnapshot> groups_;
  bool is_tree_dropped_ = false;

  // Where to resume.
  TreeId current_tree_ = kDirectoryTree;
  std::string next_key_;
  bool are_trees_verified_ = false;
  uint32_t next_group_index_ = 0;

  std::map<PageId, std::string> ever_reached_bits_;
  size_t live_tree_count_ = 0;
  size_t dropped_tree_count_ = 0;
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
