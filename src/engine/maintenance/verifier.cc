#include "engine/maintenance/verifier.h"

#include <algorithm>
#include <deque>
#include <map>
#include <memory>

#include "engine/error.h"
#include "engine/maintenance/leaf_batch.h"
#include "engine/maintenance/page_read_queue.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::engine {
namespace {

// In the cost of a leaf that a storage node has checked.
constexpr size_t kPageVisitCost = 16;
constexpr size_t kCostPerYield = 32 * kPageVisitCost;
// A batch has this fraction of the leaves that were checked at its snapshot, so an expiry discards little work. The
// largest has about a hundred leaves for each of 600 storage nodes.
constexpr size_t kBatchGrowthDivisor = 8;
constexpr size_t kMinBatchLeafCount = 256;
constexpr size_t kMaxBatchLeafCount = 65536;
constexpr size_t kMaxStartedBatchCount = 3;
constexpr size_t kGroupsPerLoad = PageReadQueue::kMaxReadCount;
// Without progress in between.
constexpr size_t kMaxExpiredSnapshotCount = 8;

[[noreturn]] void ThrowFault(PageId page_id, std::string_view fault) {
  throw Error(sql_state::kDataCorrupted, "page {} of segment {} {}", page_id.index, page_id.segment, fault);
}

void Require(bool condition, PageId page_id, std::string_view fault) {
  if (!condition) ThrowFault(page_id, fault);
}

// Sets the bit of the page at `index` in the raw data of a bitmap. Returns false if it was already set.
bool SetBit(std::string& bits, PageIndex index) {
  char& byte = bits[GetBitmapByteIndex(index)];
  const bool was_clear = (byte & GetBitmapMask(index)) == 0;
  byte |= GetBitmapMask(index);
  return was_clear;
}

struct Interruption : std::exception {};

// Visits the trees by id and key, and then the bitmaps, so that it can resume at another snapshot. The visit of the
// inner nodes runs ahead of the leaves, which the storage nodes check meanwhile.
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
  struct GroupAtSnapshot {
    Page bitmap;
    // The pages that are free or have been reached, so that a leaf costs one cache miss here.
    std::string excluded_bits;
  };
  struct Group {
    std::unique_ptr<GroupAtSnapshot> at_snapshot;
    // Empty until its first bitmap is loaded.
    std::string ever_reached_bits;
  };

  void RenewSnapshot() {
    snapshot_.Acquire(context_.loop);
    segment_count_ = engine_.volume.GetSegmentCount();
    groups_.resize(size_t{segment_count_} * groups_per_segment_);
    DiscardSnapshotState();
  }

  void DiscardSnapshotState() {
    for (Group& group : groups_) group.at_snapshot = nullptr;
    next_batch_ = std::make_shared<LeafBatch>();
    started_batches_.clear();
    checked_leaf_count_ = 0;
    leaf_reads_.Clear();
  }

  void CountVisit(size_t cost = kPageVisitCost) {
    cost_since_yield_ += cost;
    if (cost_since_yield_ < kCostPerYield) return;
    cost_since_yield_ = 0;
    Yield();
    if (monitor_ != nullptr && !monitor_->ReportProgress(page_count_)) throw Interruption();
  }

  // Returns false if the snapshot has expired or was released.
  bool TryVerifyRemainder() {
    try {
      if (!are_trees_verified_) VerifyRemainingTrees();
      are_trees_verified_ = true;
      for (; next_group_index_ < groups_.size(); ++next_group_index_) {
        if (groups_[next_group_index_].at_snapshot == nullptr) LoadNextGroups();
        VerifyBitmap(GetGroupAt(next_group_index_));
        groups_[next_group_index_] = {};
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
    if (location.tree > kCatalogTree) MarkReached({&location.root, 1});
    const auto root = std::make_unique_for_overwrite<Page>();
    reader_.CopyPage(location.root, snapshot_.GetLsn(), Access::kScan, *root);
    VerifyNode(location.root, *root, {}, {});
    StartNextBatch();
    while (!started_batches_.empty()) VerifyOldestBatch();
    ++current_tree_;
    next_key_.clear();
  }

  Group& GetGroup(PageId page_id) {
    return groups_[size_t{page_id.segment} * groups_per_segment_ + PageGroup::FindContaining(page_id).number];
  }

  // Reads the bitmaps of the pages' groups concurrently, because each new snapshot needs up to 75,000 at 40 TB.
  void LoadGroups(std::span<const PageId> page_ids) {
    std::vector<PageId> bitmap_pages;
    for (const PageId page_id : page_ids) {
      Group& group = GetGroup(page_id);
      if (group.at_snapshot != nullptr) continue;
      group.at_snapshot = std::make_unique<GroupAtSnapshot>();
      group.ever_reached_bits.resize(kRawDataBytes);
      bitmap_pages.push_back(PageGroup::FindContaining(page_id).GetBitmapPage());
    }
    if (bitmap_pages.empty()) return;
    PageReadQueue(engine_.volume, reader_)
        .VisitPages(bitmap_pages, snapshot_.GetLsn(), [&](size_t index, const Page& bitmap) {
          GroupAtSnapshot& state = *GetGroup(bitmap_pages[index]).at_snapshot;
          state = {bitmap, std::string(GetRawData(bitmap))};
          for (char& byte : state.excluded_bits) byte = static_cast<char>(~byte);
        });
  }

  [[nodiscard]] PageGroup GetGroupAt(uint32_t index) const {
    return {index / groups_per_segment_, index % groups_per_segment_};
  }

  // The trees reach no page of most groups unless the segments are full.
  void LoadNextGroups() {
    std::vector<PageId> bitmap_pages;
    for (uint32_t index = next_group_index_; index < groups_.size() && bitmap_pages.size() < kGroupsPerLoad; ++index) {
      bitmap_pages.push_back(GetGroupAt(index).GetBitmapPage());
    }
    LoadGroups(bitmap_pages);
  }

  void MarkReached(std::span<const PageId> page_ids) {
    for (const PageId page_id : page_ids) {
      Require(page_id.segment < segment_count_ && page_id.index < pages_per_segment_ &&
                  page_id.index >= PageGroup::FindContaining(page_id).GetFirstAllocatableIndex(),
              page_id, "is referred to, but cannot be allocated");
    }
    LoadGroups(page_ids);
    for (const PageId page_id : page_ids) {
      Group& group = GetGroup(page_id);
      if (!SetBit(group.at_snapshot->excluded_bits, page_id.index)) {
        ThrowFault(page_id, IsAllocated(group.at_snapshot->bitmap, page_id.index) ? "is reachable twice"
                                                                                  : "is reachable, but marked free");
      }
      if (SetBit(group.ever_reached_bits, page_id.index)) ++page_count_;
    }
  }

  void StartNextBatch() {
    if (next_batch_->GetLeafCount() == 0) return;
    if (started_batches_.size() == kMaxStartedBatchCount) VerifyOldestBatch();
    next_batch_->StartOutlineReads(engine_.volume, snapshot_.GetLsn());
    started_batches_.push_back(std::exchange(next_batch_, std::make_shared<LeafBatch>()));
  }

  // In key order, so that `next_key_` passes no leaf that is unchecked.
  void VerifyOldestBatch() {
    const std::shared_ptr<LeafBatch> batch = std::move(started_batches_.front());
    started_batches_.pop_front();
    const std::vector<LeafBatch::Leaf>& leaves = batch->WaitForLeaves();
    size_t index = 0;
    const auto finish_outlined_leaves = [&] {
      for (; index < leaves.size(); ++index) {
        const LeafBatch::Leaf& leaf = leaves[index];
        if (!leaf.cell_count) return;
        CountVisit(1);
        std::string_view cells = leaf.has_overflow_cells ? batch->GetOverflowCells(index) : std::string_view();
        while (const auto cell = ConsumeFlaggedCell(cells)) VerifyEntry(leaf.page_id, *cell);
        FinishLeaf(leaf.bounds, *leaf.cell_count);
      }
    };
    std::vector<PageId> page_ids;
    for (const LeafBatch::Leaf& leaf : leaves) {
      if (!leaf.cell_count) page_ids.push_back(leaf.page_id);
    }
    if (page_ids.size() < leaves.size()) RecordProbe("engine.verify_leaves_outlined");
    finish_outlined_leaves();
    leaf_reads_.VisitPages(page_ids, snapshot_.GetLsn(), [&](size_t rank, const Page& page) {
      VerifyNode(page_ids[rank], page, 0, leaves[index++].bounds);
      finish_outlined_leaves();
    });
  }

  void VerifyNode(PageId page_id, const Page& node, std::optional<size_t> expected_level, KeyBounds bounds) {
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
      Require((index > 0 || key >= bounds.lower) && (index + 1 < GetCellCount(node) || bounds.IsBelowUpper(key)),
              page_id, "has a key outside its parent's separators");
    }
    if (GetLevel(node) == 0) {
      for (size_t index = 0; index < GetCellCount(node); ++index) VerifyEntry(page_id, GetCell(node, index));
      FinishLeaf(bounds, GetCellCount(node) - SearchCells(node, next_key_).index);
    } else {
      VerifyChildren(page_id, node, bounds);
    }
  }

  void VerifyEntry(PageId page_id, std::string_view cell) {
    const LeafEntry entry = ParseLeafCell(cell);
    if (!entry.is_overflow) return;
    Require(entry.value.size() > sizeof(uint32_t), page_id, "has a truncated overflow reference");
    const OverflowPages pages = reader_.ListOverflowPages(entry.value, snapshot_.GetLsn());
    Require(pages.data_pages.size() == (pages.value_bytes + kRawDataBytes - 1) / kRawDataBytes, page_id,
            "has an overflow reference whose size does not match its pages");
    MarkReached(pages.list_pages);
    MarkReached(pages.data_pages);
  }

  // `new_entry_count` of its entries are at or above `next_key_`.
  void FinishLeaf(KeyBounds bounds, size_t new_entry_count) {
    if (current_tree_ != kDirectoryTree && !is_tree_dropped_) entry_count_ += new_entry_count;
    if (bounds.upper) next_key_ = *bounds.upper;
    expired_snapshot_count_ = 0;
    ++checked_leaf_count_;
  }

  void VerifyChildren(PageId page_id, const Page& node, KeyBounds bounds) {
    const size_t cell_count = GetCellCount(node);
    // Freeing a dropped tree empties its inner nodes.
    Require(cell_count == 0 ? is_tree_dropped_ : GetKey(node, 0) == bounds.lower, page_id,
            "does not start at its parent's separator");
    std::vector<PageId> children(cell_count);
    for (size_t index = 0; index < cell_count; ++index) children[index] = GetChild(node, index);
    MarkReached(children);
    size_t first_index = 0;
    while (first_index + 1 < cell_count && GetKey(node, first_index + 1) <= next_key_) ++first_index;
    if (GetLevel(node) > 1) {
      PageReadQueue(engine_.volume, reader_)
          .VisitPages(
              std::span(children).subspan(first_index), snapshot_.GetLsn(), [&](size_t rank, const Page& child) {
                const size_t index = first_index + rank;
                VerifyNode(children[index], child, GetLevel(node) - 1, GetChildBounds(node, index, bounds.upper));
              });
      return;
    }
    for (const PageId child : children) engine_.pool.GetFrames().GetTable().PrefetchBucket(child);
    const auto parent = std::make_shared<const LeafParent>(LeafParent{node, std::optional<std::string>(bounds.upper)});
    for (size_t index = first_index; index < cell_count; ++index) {
      // An outline cannot count the entries from `next_key_` on. A cached page is checked, since queries use that.
      const bool is_resumed = index == first_index && GetKey(node, index) < next_key_;
      const size_t batch_leaf_count =
          std::clamp(checked_leaf_count_ / kBatchGrowthDivisor, kMinBatchLeafCount, kMaxBatchLeafCount);
      if (next_batch_->GetLeafCount() == 0) next_batch_->ReserveLeaves(batch_leaf_count);
      next_batch_->AddLeaf(parent, index, !is_resumed && engine_.pool.FindFrame(children[index]) == nullptr);
      if (next_batch_->GetLeafCount() >= batch_leaf_count) StartNextBatch();
    }
  }

  // A page that was allocated after the first snapshot may belong to keys that had already been visited. Any other has
  // belonged to the same keys throughout, so it must have been reached.
  void VerifyBitmap(PageGroup group) {
    const PageId bitmap_page = group.GetBitmapPage();
    const Page& bitmap = GetGroup(bitmap_page).at_snapshot->bitmap;
    std::string& bits = GetGroup(bitmap_page).ever_reached_bits;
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
  const uint32_t groups_per_segment_ = PageGroup::CountPerSegment(pages_per_segment_);
  Lsn first_snapshot_lsn_;
  size_t expired_snapshot_count_ = 0;

  // For the current snapshot.
  uint32_t segment_count_ = 0;
  bool is_tree_dropped_ = false;
  // In key order. The next batch follows them.
  std::deque<std::shared_ptr<LeafBatch>> started_batches_;
  std::shared_ptr<LeafBatch> next_batch_;
  size_t checked_leaf_count_ = 0;
  PageReadQueue leaf_reads_{engine_.volume, reader_};

  // Where to resume.
  TreeId current_tree_ = kDirectoryTree;
  std::string next_key_;
  bool are_trees_verified_ = false;
  uint32_t next_group_index_ = 0;

  // By segment, and then by number.
  std::vector<Group> groups_;
  size_t live_tree_count_ = 0;
  size_t dropped_tree_count_ = 0;
  size_t cost_since_yield_ = 0;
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
