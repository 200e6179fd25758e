#include "engine/btree/batch_descender.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "absl/base/dynamic_annotations.h"
#include "engine/btree/key_order.h"
#include "runtime/probe.h"

namespace hexad::engine {
namespace {

using State = Descent::State;

constexpr size_t kHeadBytes = 16;
// Covers the levels of any tree, and a few attempts at a latched node. A replica's pages may be at different log
// positions, so their pointers can form a cycle.
constexpr size_t kMaxRoundCount = 24;
// A node's keys count as evenly spaced if its bounds differ by less than this, in units of the key's last byte. That
// holds for serial numbers, and not for keys that have several long columns.
constexpr uint64_t kMaxInterpolatedRange = uint64_t{1} << 24;
constexpr int32_t kStepGrowthFactor = 4;
constexpr int32_t kUnlimitedStep = kPageBytes;
// With this few searches, memory latency limits them and not its bandwidth, so each also prefetches the pivot after
// next.
constexpr size_t kMaxLatencyBoundCount = 4;

constexpr std::array<__uint128_t, kHeadBytes + 1> kHeadMasks = [] {
  std::array<__uint128_t, kHeadBytes + 1> masks{};
  for (size_t size = 1; size <= kHeadBytes; ++size) masks[size] = ~__uint128_t{0} << 8 * (kHeadBytes - size);
  return masks;
}();

// FramePool has a page after the last one, so a key of kMaxKeyBytes can be read at any such address.
const char* GetBoundedAddress(const Page& node, size_t offset) { return node.payload.data() + offset % kPageBytes; }
static_assert(2 * kHeadBytes + kMaxKeyBytes <= kPageBytes);

const char* GetCellAddress(const Page& node, size_t index) {
  return GetBoundedAddress(node, LoadPayloadInteger<uint16_t>(node, kSlotArrayOffset + index * kSlotBytes));
}

std::string_view GetUncheckedKey(const char* cell) { return GetCellKey({cell, kMaxCellHeaderBytes}); }

PageId GetUncheckedChild(const Page& node, size_t index) {
  const auto slot = LoadPayloadInteger<uint32_t>(node, kSlotArrayOffset + index * kSlotBytes);
  return DecodePageId({GetBoundedAddress(node, (slot & 0xffff) + (slot >> 16) - kPageIdBytes), kPageIdBytes});
}

bool IsParentUnchanged(const Descent& descent) {
  return descent.parent == nullptr || descent.parent->GetLatchVersion() == descent.parent_version;
}

}  // namespace

// 16 bytes must be readable at the start of `padded_key`.
BatchDescender::KeyHead BatchDescender::LoadHead(std::string_view padded_key) {
  const char* const bytes = &*padded_key.begin();
  const KeyHead head = KeyHead{LoadOrderedWord(bytes)} << 64 | LoadOrderedWord(bytes + sizeof(uint64_t));
  return head & kHeadMasks[std::min(padded_key.size(), kHeadBytes)];
}

BatchDescender::KeyHead BatchDescender::LoadCellHead(const Page& node, size_t index) {
  return LoadHead(GetUncheckedKey(GetCellAddress(node, index)));
}

void BatchDescender::AddDescent(Descent& descent) {
  std::array<char, kHeadBytes> bytes{};
  descent.key.copy(bytes.data(), bytes.size());
  searches_.push_back(
      {.head = LoadHead({bytes.data(), bytes.size()}), .descent = &descent, .is_rightmost = descent.parent == nullptr});
}

[[gnu::flatten]] void BatchDescender::RunDescents(BufferPool& pool, LoopIndex loop) {
  ABSL_ANNOTATE_IGNORE_READS_BEGIN();
  for (Search& search : searches_) running_.push_back(&search);
  if (narrowing_.size() < searches_.size()) narrowing_.resize(searches_.size());
  for (size_t round = 0; round < kMaxRoundCount && !running_.empty(); ++round) {
    for (Search* const search : running_) PrefetchNode(pool, *search);
    entered_.clear();
    size_t narrowing_count = 0;
    for (Search* const search : running_) {
      if (!EnterNode(pool, loop, *search)) continue;
      entered_.push_back(search);
      if (search->begin < search->end) narrowing_[narrowing_count++] = search;
    }
    while (narrowing_count > 0) {
      const std::span<Search* const> searches(narrowing_.data(), std::exchange(narrowing_count, 0));
      for (Search* const search : searches) {
        NarrowRange(*search);
        narrowing_[narrowing_count] = search;
        narrowing_count += search->begin < search->end ? 1 : 0;
      }
      if (narrowing_count > kMaxLatencyBoundCount) continue;
      for (const Search* const search : searches.first(narrowing_count)) {
        PrefetchLine(GetCellAddress(*search->node, (search->begin + search->pivot) / 2));
        PrefetchLine(GetCellAddress(*search->node, (search->pivot + 1 + search->end) / 2));
      }
    }
    for (Search* const search : entered_) {
      search->level == 0 ? LeaveLeaf(pool, loop, *search) : LeaveInnerNode(pool, *search);
    }
    std::erase_if(running_, [](const Search* search) { return search->descent->state != State::kRunning; });
  }
  for (const Search* const search : running_) search->descent->state = State::kFinished;
  running_.clear();
  searches_.clear();
  ABSL_ANNOTATE_IGNORE_READS_END();
}

void BatchDescender::PrefetchNode(BufferPool& pool, Search& search) {
  search.frame = pool.GetFrames().GetTable().FindLikelyFrame(search.descent->page_id);
  if (search.frame == nullptr) return;
  PrefetchLine(search.frame);
  const Page& node = pool.GetFrames().GetPage(*search.frame);
  search.descent->needs_only_cell&& search.predicted_fraction < 0 ? PrefetchSlots(node) : PrefetchLine(&node);
}

bool BatchDescender::EnterNode(BufferPool& pool, LoopIndex loop, Search& search) {
  Descent& descent = *search.descent;
  if (search.frame == nullptr || search.frame->GetPageId() != descent.page_id) [[unlikely]] {
    search.frame = pool.FindFrame(descent.page_id);
  }
  if (search.frame == nullptr || search.frame->is_loading) [[unlikely]] {
    descent.state = State::kMissing;
    return false;
  }
  Frame& frame = *search.frame;
  const std::optional<uint64_t> latch_version = frame.BeginOptimisticRead();
  if (!latch_version || frame.GetPageId() != descent.page_id) [[unlikely]] {
    return false;
  }
  const Page& node = *frame.page;
  if (IsPartialPage(node)) [[unlikely]] {
    EnterPartialLeaf(pool, loop, search);
    return false;
  }
  search.structure_version = frame.structure_version.load(std::memory_order_relaxed);
  search.cell_count = GetCellCount(node);
  search.level = GetLevel(node);
  if (!frame.IsOptimisticReadValid(*latch_version)) [[unlikely]] {
    return false;
  }
  if (!IsParentUnchanged(descent) || (search.level > 0 && search.cell_count == 0)) [[unlikely]] {
    descent.state = State::kFinished;
    return false;
  }
  frame.RaiseUsage(search.level > 0 ? Frame::kInnerUsage : Frame::kLeafUsage);
  search.node = &node;
  search.latch_version = *latch_version;
  search.begin = 0;
  search.end = search.cell_count;
  search.is_match = false;
  const bool is_predicted = search.predicted_fraction >= 0;
  search.max_step = is_predicted ? 1 : kUnlimitedStep;
  const float fraction = is_predicted ? search.predicted_fraction : 0.5F;
  const auto pivot = static_cast<int32_t>(fraction * static_cast<float>(search.end));
  SetPivot(search, std::max(std::min(pivot, search.end - 1), 0));
  return true;
}

[[gnu::noinline]] void BatchDescender::EnterPartialLeaf(BufferPool& pool, LoopIndex loop, Search& search) {
  Descent& descent = *search.descent;
  const SharedLatch leaf = pool.TryLatchShared(*search.frame, descent.page_id, loop);
  if (!leaf || !IsPartialPage(leaf.GetPage())) return;
  if (!IsParentUnchanged(descent)) {
    descent.state = State::kFinished;
  } else if (CoversKey(leaf.GetPage(), descent.key)) {
    FinishDescent(descent, LeafHint(leaf, GetPartialPosition(leaf.GetPage())), leaf.GetPage());
  } else {
    descent.state = State::kMissing;
  }
}

void BatchDescender::SetPivot(Search& search, int32_t pivot) {
  search.pivot = pivot;
  search.pivot_cell = GetCellAddress(*search.node, pivot);
  PrefetchLine(search.pivot_cell);
  PrefetchLine(search.pivot_cell + kHeadBytes);
}

void BatchDescender::NarrowRange(Search& search) {
  const std::string_view pivot_key = GetUncheckedKey(search.pivot_cell);
  const KeyHead pivot_head = LoadHead(pivot_key);
  const int32_t pivot = search.pivot;
  // All ones if the pivot is less than the key. A compiler would turn a conditional expression into a branch.
  int32_t less_mask = -static_cast<int32_t>(pivot_head < search.head);
  if (pivot_head == search.head) [[unlikely]] {
    const int order = CompareKeys(pivot_key, search.descent->key);
    if (order == 0) {
      search.is_match = true;
      search.begin = search.end = pivot;
      return;
    }
    less_mask = -static_cast<int32_t>(order < 0);
  }
  search.begin += (pivot + 1 - search.begin) & less_mask;
  search.end = pivot + ((search.end - pivot) & less_mask);
  const int32_t middle = (search.begin + search.end) >> 1;
  SetPivot(search, std::min(std::max(middle, pivot - search.max_step), pivot + search.max_step));
  search.max_step = std::min(search.max_step * kStepGrowthFactor, kUnlimitedStep);
}

void BatchDescender::LeaveInnerNode(BufferPool& pool, Search& search) {
  Descent& descent = *search.descent;
  const size_t child_index = GetChildIndex({static_cast<uint16_t>(search.begin), search.is_match});
  const PageId child = GetUncheckedChild(*search.node, child_index);
  // The descent enters the node again, and goes on if its parent is unchanged.
  if (!search.frame->IsOptimisticReadValid(search.latch_version)) [[unlikely]] {
    return;
  }
  pool.GetFrames().GetTable().PrefetchBucket(child);
  PredictPositionInChild(search, child_index);
  descent.page_id = child;
  descent.parent = search.frame;
  descent.parent_version = search.latch_version;
  descent.needs_only_cell = search.level == 1;
}

// A wrong prediction costs a few more pivots, so it needs no validation.
void BatchDescender::PredictPositionInChild(Search& search, size_t child_index) {
  const bool is_last_child = child_index + 1 == search.cell_count;
  search.is_rightmost &= is_last_child;
  // Ascending keys are inserted at the end of the tree.
  search.predicted_fraction = search.is_rightmost ? 1 : -1;
  const size_t key_bytes = search.descent->key.size();
  if (is_last_child || key_bytes == 0 || key_bytes > kHeadBytes) return;
  const size_t padding_bits = 8 * (kHeadBytes - key_bytes);
  const KeyHead lower_bound = LoadCellHead(*search.node, child_index);
  const KeyHead range = (LoadCellHead(*search.node, child_index + 1) - lower_bound) >> padding_bits;
  if (range == 0 || range >= kMaxInterpolatedRange) return;
  const KeyHead offset = std::min((search.head - lower_bound) >> padding_bits, range);
  search.predicted_fraction =
      (static_cast<float>(static_cast<uint32_t>(offset)) + 0.5F) / static_cast<float>(static_cast<uint32_t>(range));
}

void BatchDescender::LeaveLeaf(BufferPool& pool, LoopIndex loop, Search& search) {
  Descent& descent = *search.descent;
  const CellPosition position{static_cast<uint16_t>(search.begin), search.is_match};
  const LeafHint hint(*search.frame, search.structure_version, search.node->lsn, position);
  if (search.frame->IsOptimisticReadValid(search.latch_version)) [[likely]] {
    return FinishDescent(descent, hint, *search.node);
  }
  // A leaf that every transaction changes would fail each attempt without a latch.
  RecordProbe("engine.leaf_changed_during_search");
  const SharedLatch leaf = pool.TryLatchShared(*search.frame, descent.page_id, loop);
  if (!leaf || !hint.IsValid()) return;
  FinishDescent(descent, LeafHint(leaf, SearchCells(leaf.GetPage(), descent.key)), leaf.GetPage());
}

void BatchDescender::FinishDescent(Descent& descent, const LeafHint& hint, const Page& leaf) {
  descent.state = State::kFinished;
  descent.hint = hint;
  descent.cell = hint.position.is_match ? GetCellAddress(leaf, hint.position.index) : PredictNextCell(leaf);
  PrefetchCell(descent.cell);
}

}  // namespace hexad::engine
