#include "engine/maintenance/verifier.h"

#include <algorithm>
#include <deque>
#include <map>
#include <memory>

#include "engine/error.h"
#include "engine/maintenance/page_read_queue.h"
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

struct Interruption : std::exception {};

// Visits the trees by id and key, and then the bitmaps, so that it can resume at another snapshot. The visit of the
// inner nodes runs ahead of the leaves, whose reads are in progress meanwhile.
class Verifier {
 public:
  Verifier(Components& engine, volume::CheckMonitor* monitor)
      : engine_(engine),
        monitor_(monitor),
        context_{.loop = engine.loops.GetCurrentIndex()},
        reader_(engine.pool, context_),
        snapshot_(engine.snapshots),
        pages_per_segment_(engine.volume.GetGeometry().pages_per_segment) {
    RenewSnapshot();
    first_snapshot_lsn_ = snapshot_.GetLsn();
  }

  std::string VerifyAll() {
    while (!TryVerifyRemainder()) {
      if (!snapshot_.IsHeld() && !monitor_->WaitForResumption()) {
        throw Error(sql_state::kQueryCanceled, "the verification was interrupted, and not resumed");
      }
      RenewSnapshot();
    }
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
  struct QueuedLeaf {
    PageId page_id;
    std::string lower_bound;
    std::optional<std::string> upper_bound;
  };
  struct GroupAtSnapshot {
    Page bitmap;
    std::string reached_bits;
  };

  void RenewSnapshot() {
    snapshot_.Acquire(context_.loop);
    segment_count_ = engine_.volume.GetSegmentCount();
    DiscardSnapshotState();
  }

  void DiscardSnapshotState() {
    groups_.clear();
    queued_leaves_.clear();
    leaf_reads_.Clear();
  }

  void CountVisit() {
    if (++visit_count_ % kNodesPerYield != 0) return;
    Yield();
    if (monitor_ != nullptr && !monitor_->ReportProgress(page_count_)) throw Interruption();
  }

  // Returns false if the snapshot has expired or was released.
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
    } catch (const Interruption&) {
      snapshot_.Release();
      DiscardSnapshotState();
      return false;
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
    const auto root = std::make_unique_for_overwrite<Page>();
    reader_.CopyPage(location.root, snapshot_.GetLsn(), Access::kScan, *root);
    VerifyNode(location.root, *root, {}, {});
    while (!queued_leaves_.empty()) VerifyQueuedLeaf();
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

  void VerifyQueuedLeaf() {
    const QueuedLeaf leaf = std::move(queued_leaves_.front());
    queued_leaves_.pop_front();
    VerifyNode(leaf.page_id, *leaf_reads_.PopPage(), 0, {leaf.lower_bound, leaf.upper_bound});
  }

  void VerifyNode(PageId page_id, const Page& node, std::optional<size_t> expected_level, Bounds bounds) {
    CountVisit();
    Require(IsWellFormedSlottedPage(node), page_id, "has a malformed slot array");
    Require(!expected_level || GetLevel(node) == *expected_level, page_id, "is not one level below its parent");
    const size_t payload_bytes = GetLevel(node) == 0 ? sizeof(Stamp) : kPageIdBytes;
    for (size_t index = 0; index < GetCellCount(node); ++index) {
      const std::string_view cell = GetCell(node, index);
      Require(cell.size() > payload_bytes && GetCellKey(cell).end() + payload_bytes <= cell.end(), page_id,
              "has a truncated cell");
      const std::string_view key = GetCellKey(cell);
      Require(index == 0 || GetKey(node, index - 1) < key, page_id, "has keys out of order");
      Require(key >= bounds.lower && (!bounds.upper || key < *bounds.upper), page_id,
              "has a key outside its parent's separators");
    }
    if (GetLevel(node) == 0) {
      VerifyEntries(page_id, node);
      if (bounds.upper) next_key_ = *bounds.upper;
      expired_snapshot_count_ = 0;
    } else {
      VerifyChildren(page_id, node, bounds);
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
    for (size_t index = 0; index < cell_count; ++index) MarkReached(GetChild(node, index));
    size_t first_index = 0;
    while (first_index + 1 < cell_count && GetKey(node, first_index + 1) <= next_key_) ++first_index;
    std::vector<PageId> children;
    for (size_t index = first_index; index < cell_count; ++index) children.push_back(GetChild(node, index));
    const auto get_bounds = [&](size_t child_index) {
      const size_t index = first_index + child_index;
      return Bounds{GetKey(node, index), index + 1 < cell_count ? GetKey(node, index + 1) : bounds.upper};
    };
    if (GetLevel(node) > 1) {
      PageReadQueue(engine_.volume, reader_)
          .VisitPages(children, snapshot_.GetLsn(), [&](size_t index, const Page& child) {
            VerifyNode(children[index], child, GetLevel(node) - 1, get_bounds(index));
          });
      return;
    }
    for (size_t index = 0; index < children.size(); ++index) {
      if (leaf_reads_.IsFull()) VerifyQueuedLeaf();
      const auto [lower, upper] = get_bounds(index);
      queued_leaves_.push_back({children[index], std::string(lower), std::optional<std::string>(upper)});
      leaf_reads_.PushPage(children[index], snapshot_.GetLsn());
    }
  }

  // A page that was allocated after the first snapshot may belong to keys that had already been visited. Any other has
  // belonged to the same keys throughout, so it must have been reached.
  void VerifyBitmap(PageGroup group) {
    const Page& bitmap = LoadGroup(group).bitmap;
    std::string& bits = ever_reached_bits_[group.GetBitmapPage()];
    bits.resize(kRawDataBytes);
    CountVisit();
    if (bits == GetRawData(bitmap)) return;
    constexpr std::string_view kFault = "is marked allocated, but unreachable";
    std::vector<PageId> unreached_pages;
    for (PageIndex index = group.number * kPagesPerGroup; index < (group.number + 1) * kPagesPerGroup; ++index) {
      if (!IsAllocated(bitmap, index) || (bits[GetBitmapByteIndex(index)] & GetBitmapMask(index)) != 0) continue;
      const PageId page_id = unreached_pages.emplace_back(group.segment, index);
      Require(snapshot_.GetLsn() > first_snapshot_lsn_ && index < pages_per_segment_, page_id, kFault);
    }
    leaf_reads_.VisitPages(unreached_pages, snapshot_.GetLsn(), [&](size_t index, const Page& page) {
      Require(page.lsn > first_snapshot_lsn_, unreached_pages[index], kFault);
      SetBit(bits, unreached_pages[index].index);
      expired_snapshot_count_ = 0;
      CountVisit();
    });
    Yield();
  }

  Components& engine_;
  volume::CheckMonitor* const monitor_;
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
  // The same leaves, in key order.
  std::deque<QueuedLeaf> queued_leaves_;
  PageReadQueue leaf_reads_{engine_.volume, reader_};

  // Where to resume.
  TreeId current_tree_ = kDirectoryTree;
  std::string next_key_;
  bool are_trees_verified_ = false;
  uint32_t next_group_index_ = 0;

  std::map<PageId, std::string> ever_reached_bits_;
  size_t live_tree_count_ = 0;
  size_t dropped_tree_count_ = 0;
  uint64_t visit_count_ = 0;
  uint64_t page_count_ = 0;
  uint64_t entry_count_ = 0;
};

}  // namespace

absl::StatusOr<std::string> VerifyContents(Components& engine, volume::CheckMonitor* monitor) {
  if (engine.role != Role::kWriter) return absl::UnavailableError("this server is not open as the writer");
  try {
    return Verifier(engine, monitor).VerifyAll();
  } catch (const Error& error) {
    const bool is_corrupt = std::string_view(error.sql_state) == sql_state::kDataCorrupted;
    return absl::Status(is_corrupt ? absl::StatusCode::kDataLoss : absl::StatusCode::kUnavailable, error.what());
  }
}

}  // namespace hexad::engine
