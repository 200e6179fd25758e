// Descends to the leaves of many keys at once, without latches.
//
// A descent is a chain of about thirty dependent memory accesses. Here all descents advance by one access at a time,
// without a branch that depends on a key, so the processor overlaps their cache misses. A node is read while a commit
// may be changing it: every address is kept within the cache's memory, and a result counts only if the frame's latch
// version is unchanged afterwards. See journal/decisions/batch_descents.md.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "engine/btree/tree_search.h"

namespace hexad::engine {

struct Descent {
  enum class State : uint8_t { kRunning, kMissing, kFinished };

  Descent(std::string_view search_key, PageId root) : key(search_key), root_id(root), page_id(root) {}

  [[nodiscard]] bool IsParentUnchanged() const {
    return parent == nullptr || parent->GetLatchVersion() == parent_version;
  }
  void RestartAtRoot() {
    page_id = root_id;
    parent = nullptr;
    state = State::kRunning;
    needs_only_cell = false;
    hint = {};
    cell = nullptr;
  }

  // At most kMaxKeyBytes.
  std::string_view key;
  PageId root_id;
  // The next node. In the state kMissing it has to be loaded, after which the descent can run again.
  PageId page_id;
  // That node's parent, or null, with the latch version at which it was read.
  const Frame* parent = nullptr;
  uint64_t parent_version = 0;
  State state = State::kRunning;
  // `page_id` is a leaf, of which only this key is needed.
  bool needs_only_cell = false;

  // The results, which a descent lacks if a concurrent commit has made it stop. The hint is valid only on the writer.
  LeafHint hint;
  // The key's cell, or the space that its insertion will take. Only for prefetching.
  const char* cell = nullptr;
};

// Reused by one loop. Nothing here suspends.
class BatchDescender {
 public:
  void AddDescent(Descent& descent);
  // Runs the added descents until none is in the state kRunning, and forgets them.
  void RunDescents(BufferPool& pool, LoopIndex loop);
  // The last step of `descent`, if `frame` is a partial leaf. Leaves the state unchanged if it is not, or is latched.
  static void EnterPartialLeaf(BufferPool& pool, LoopIndex loop, Frame& frame, Descent& descent);

 private:
  // A key's first 16 bytes, padded with zeros, as a number. Of two keys with different heads, the lower sorts first.
  using KeyHead = __uint128_t;

  // A descent's binary search of its current node.
  struct Search {
    Search(Descent& searching_descent, KeyHead key_head)
        : head(key_head), descent(&searching_descent), is_rightmost(descent->parent == nullptr) {}

    KeyHead head;
    const Page* node = nullptr;
    // The cell at `pivot`, which has been prefetched.
    const char* pivot_cell = nullptr;
    // The range of cells that is left.
    int32_t begin = 0;
    int32_t count = 0;
    int32_t pivot = 0;
    // How far the next pivot may be from this one. Zero without a predicted position.
    int32_t max_step = 0;
    Descent* descent;
    Frame* frame = nullptr;
    uint64_t latch_version = 0;
    uint64_t structure_version = 0;
    // The key's predicted position in the node, from 0 to 1, or negative.
    float predicted_fraction = -1;
    // Its index if the keys are consecutive. Only for prefetching.
    uint16_t predicted_index = 0;
    uint16_t cell_count = 0;
    uint8_t level = 0;
    // The first `max_step` for a predicted position.
    uint8_t first_step = 1;
    bool is_match = false;
    // No node of this level follows the current one.
    bool is_rightmost;
  };

  static KeyHead LoadHead(std::string_view key);
  // Reads 16 bytes whatever the key's size.
  static KeyHead LoadPaddedHead(std::string_view key);
  static KeyHead LoadCellHead(const Page& node, size_t index);

  // Sets the likely frames of the searches' next nodes, and prefetches them.
  static void PrefetchNodes(FramePool& frames, std::span<Search* const> searches);
  // Returns true if the node can be searched after SetPivot. Otherwise the descent has stopped, or has to try again.
  static bool EnterNode(BufferPool& pool, LoopIndex loop, Search& search);
  // Prefetches the slots at `distance` from the pivot, one of which the next pivot is likely to need.
  static void PrefetchNextSlots(const Search& search, int32_t distance);
  static void SetPivot(Search& search, int32_t pivot);
  // Compares the key with the pivot, and chooses the next one.
  template <bool kIsPredicted>
  static void NarrowRange(Search& search);
  // Does that for each search, and returns those that have a range left.
  template <bool kIsPredicted>
  static std::span<Search*> NarrowRanges(std::span<Search*> searches);
  static void SearchNodes(std::span<Search*> predicted, std::span<Search*> unpredicted);
  static void LeaveInnerNode(Search& search);
  static void PredictPositionInChild(Search& search, size_t child_index);
  static void LeaveLeaf(BufferPool& pool, LoopIndex loop, Search& search);
  // The descent has its hint.
  static void FinishDescent(Descent& descent, const Page& leaf);

  std::vector<Search> searches_;
  // Memory for the subsets of `searches_`.
  std::vector<Search*> lists_;
};

}  // namespace hexad::engine
