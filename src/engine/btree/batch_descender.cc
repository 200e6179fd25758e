#include "engine/btree/batch_descender.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "absl/base/dynamic_annotations.h"
#include "engine/btree/key_order.h"
#include "runtime/flatten.h"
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
// The separators of an inner node are nearly evenly spaced even if the keys are random, since its children have similar
// sizes. The search then starts with steps of this size.
constexpr uint8_t kFirstStepForSparseKeys = 4;
constexpr int32_t kStepGrowthFactor = 4;
constexpr int32_t kMaxStep = kPageBytes;
// With this few searches, memory latency limits them and not its bandwidth, so each also prefetches the pivot after
// next.
constexpr size_t kMaxLatencyBoundCount = 8;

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

void PrefetchSlot(const Page& node, int32_t index) {
  PrefetchLine(node.payload.data() + kSlotArrayOffset + index * static_cast<ptrdiff_t>(kSlotBytes));
}

// In units of 2^65. The conversions of signed 64-bit integers need no branch and no library call.
float ConvertToFloat(__uint128_t value) {
  const auto high_bits = static_cast<int64_t>(value >> 65);
  const auto low_bits = static_cast<int64_t>(static_cast<uint64_t>(value >> 1) >> 1);
  return static_cast<float>(high_bits) + static_cast<float>(low_bits) * 0x1p-63F;
}

std::string_view GetUncheckedKey(const char* cell) { return GetCellKey({cell, kMaxCellHeaderBytes}); }

PageId GetUncheckedChild(const Page& node, size_t index) {
  const auto slot = LoadPayloadInteger<uint32_t>(node, kSlotArrayOffset + index * kSlotBytes);
  return DecodePageId({GetBoundedAddress(node, (slot & 0xffff) + (slot >> 16) - kPageIdBytes), kPageIdBytes});
}

}  // namespace

inline BatchDescender::KeyHead BatchDescender::LoadHead(std::string_view key) {
  constexpr size_t kWordBytes = sizeof(uint64_t);
  const size_t size = std::min(key.size(), kHeadBytes);
  if (size >= kWordBytes) {
    return KeyHead{LoadOrderedWord(&key.front())} << 64 | KeyHead{LoadOrderedWord(&key[size - kWordBytes])}
                                                              << 8 * (kHeadBytes - size);
  }
  uint64_t word = 0;
  for (size_t index = 0; index < size; ++index) {
    word |= uint64_t{static_cast<uint8_t>(key[index])} << 8 * (kWordBytes - 1 - index);
  }
  return KeyHead{word} << 64;
}

BatchDescender::KeyHead BatchDescender::LoadPaddedHead(std::string_view key) {
  const char* const bytes = key.data();
  const KeyHead head = KeyHead{LoadOrderedWord(bytes)} << 64 | LoadOrderedWord(bytes + sizeof(uint64_t));
  return head & kHeadMasks[std::min(key.size(), kHeadBytes)];
}

BatchDescender::KeyHead BatchDescender::LoadCellHead(const Page& node, size_t index) {
  return LoadPaddedHead(GetUncheckedKey(GetCellAddress(node, index)));
}

void BatchDescender::AddDescent(Descent& descent) { searches_.emplace_back(descent, LoadHead(descent.key)); }

HEXAD_FLATTEN void BatchDescender::RunDescents(BufferPool& pool, LoopIndex loop) {
  ABSL_ANNOTATE_IGNORE_READS_BEGIN();
  const size_t search_count = searches_.size();
  if (lists_.size() < 4 * search_count) lists_.resize(4 * search_count);
  Search** const running = lists_.data();
  Search** const entered = running + search_count;
  Search** const predicted = entered + search_count;
  Search** const unpredicted = predicted + search_count;
  Search** running_end = running;
  for (Search& search : searches_) *running_end++ = &search;
  for (size_t round = 0; round < kMaxRoundCount && running_end != running; ++round) {
    PrefetchNodes(pool.GetFrames(), {running, running_end});
    Search** entered_end = entered;
    Search** predicted_end = predicted;
    Search** unpredicted_end = unpredicted;
    for (Search* const search : std::span(running, running_end)) {
      if (!EnterNode(pool, loop, *search)) continue;
      *entered_end++ = search;
      if (search->count > 0) *(search->max_step > 0 ? predicted_end : unpredicted_end)++ = search;
    }
    // In a loop of its own, so that the cache misses of the slots overlap.
    for (Search* const search : std::span(entered, entered_end)) SetPivot(*search, search->pivot);
    SearchNodes({predicted, predicted_end}, {unpredicted, unpredicted_end});
    for (Search* const search : std::span(entered, entered_end)) {
      search->level == 0 ? LeaveLeaf(pool, loop, *search) : LeaveInnerNode(*search);
    }
    running_end = std::remove_if(running, running_end,
                                 [](const Search* search) { return search->descent->state != State::kRunning; });
  }
  for (const Search* const search : std::span(running, running_end)) search->descent->state = State::kFinished;
  searches_.clear();
  ABSL_ANNOTATE_IGNORE_READS_END();
}

// A prefetch waits for its address translation, so only those of a short loop overlap.
void BatchDescender::PrefetchNodes(FramePool& frames, std::span<Search* const> searches) {
  for (const Search* const search : searches) frames.GetTable().PrefetchBucket(search->descent->page_id);
  for (Search* const search : searches) search->frame = frames.GetTable().FindLikelyFrame(search->descent->page_id);
  for (const Search* const search : searches) {
    if (search->frame == nullptr) continue;
    PrefetchLine(search->frame);
    PrefetchLine(&frames.GetPage(*search->frame));
  }
  for (const Search* const search : searches) {
    if (search->frame == nullptr || !search->descent->needs_only_cell) continue;
    const Page& leaf = frames.GetPage(*search->frame);
    if (search->predicted_fraction < 0 || search->is_rightmost) {
      PrefetchSlots(leaf);
    } else {
      PrefetchLine(GetBoundedAddress(leaf, kSlotArrayOffset + search->predicted_index * kSlotBytes));
    }
  }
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
  if (frame.is_partial) [[unlikely]] {
    EnterPartialLeaf(pool, loop, frame, descent);
    return false;
  }
  const Page& node = *frame.page;
  search.structure_version = frame.structure_version.load(std::memory_order_relaxed);
  search.cell_count = GetCellCount(node);
  search.level = GetLevel(node);
  if (!frame.IsOptimisticReadValid(*latch_version)) [[unlikely]] {
    return false;
  }
  if (!descent.IsParentUnchanged() || (search.level > 0 && search.cell_count == 0)) [[unlikely]] {
    descent.state = State::kFinished;
    return false;
  }
  frame.RaiseUsage(search.level > 0 ? Frame::kInnerUsage : Frame::kLeafUsage);
  search.node = &node;
  search.latch_version = *latch_version;
  search.begin = 0;
  search.count = search.cell_count;
  search.is_match = false;
  const bool is_predicted = search.predicted_fraction >= 0;
  search.max_step = is_predicted ? search.first_step : 0;
  const float fraction = is_predicted ? search.predicted_fraction : 0.5F;
  const auto pivot = static_cast<int32_t>(fraction * static_cast<float>(search.count));
  search.pivot = std::max(std::min(pivot, search.count - 1), 0);
  PrefetchSlot(node, search.pivot);
  PrefetchNextSlots(search, is_predicted ? 2 * search.max_step : search.count >> 2);
  return true;
}

[[gnu::noinline]] void BatchDescender::EnterPartialLeaf(BufferPool& pool, LoopIndex loop, Frame& frame,
                                                        Descent& descent) {
  const SharedLatch leaf = pool.TryLatchShared(frame, descent.page_id, loop);
  if (!leaf) return;
  if (!descent.IsParentUnchanged()) {
    descent.state = State::kFinished;
  } else if (const std::optional<CellPosition> position = FindPartialKey(leaf.GetPage(), descent.key)) {
    descent.hint.SetLeaf(leaf, *position);
    descent.state = State::kFinished;
    descent.cell = leaf.GetPage().payload.data();
  } else {
    descent.state = State::kMissing;
  }
}

void BatchDescender::PrefetchNextSlots(const Search& search, int32_t distance) {
  PrefetchSlot(*search.node, search.pivot - distance);
  PrefetchSlot(*search.node, search.pivot + distance);
}

void BatchDescender::SetPivot(Search& search, int32_t pivot) {
  search.pivot = pivot;
  search.pivot_cell = GetCellAddress(*search.node, pivot);
  PrefetchLine(search.pivot_cell);
  PrefetchLine(search.pivot_cell + kHeadBytes);
}

template <bool kIsPredicted>
void BatchDescender::NarrowRange(Search& search) {
  const std::string_view pivot_key = GetUncheckedKey(search.pivot_cell);
  const KeyHead pivot_head = LoadPaddedHead(pivot_key);
  const int32_t pivot = search.pivot;
  // All ones if the pivot is less than the key. A compiler would turn a conditional expression into a branch.
  int32_t less_mask = -static_cast<int32_t>(pivot_head < search.head);
  if (pivot_head == search.head) [[unlikely]] {
    const int order = CompareKeys(pivot_key, search.descent->key);
    if (order == 0) {
      search.is_match = true;
      search.begin = pivot;
      search.count = 0;
      return;
    }
    less_mask = -static_cast<int32_t>(order < 0);
  }
  const int32_t lower_count = pivot - search.begin;
  search.begin += (lower_count + 1) & less_mask;
  if constexpr (kIsPredicted) {
    search.count = lower_count + ((search.count - 2 * lower_count - 1) & less_mask);
    const int32_t middle = search.begin + (search.count >> 1);
    SetPivot(search, std::min(std::max(middle, pivot - search.max_step), pivot + search.max_step));
    search.max_step = std::min(search.max_step * kStepGrowthFactor, kMaxStep);
  } else {
    search.count = (search.count + less_mask) >> 1;
    SetPivot(search, search.begin + (search.count >> 1));
    PrefetchNextSlots(search, search.count >> 2);
  }
}

template <bool kIsPredicted>
std::span<BatchDescender::Search*> BatchDescender::NarrowRanges(std::span<Search*> searches) {
  size_t remaining_count = 0;
  for (Search* const search : searches) {
    NarrowRange<kIsPredicted>(*search);
    searches[remaining_count] = search;
    remaining_count += search->count != 0 ? 1 : 0;
  }
  return searches.first(remaining_count);
}

void BatchDescender::SearchNodes(std::span<Search*> predicted, std::span<Search*> unpredicted) {
  while (!predicted.empty() || !unpredicted.empty()) {
    unpredicted = NarrowRanges<false>(unpredicted);
    predicted = NarrowRanges<true>(predicted);
    if (unpredicted.size() > kMaxLatencyBoundCount) continue;
    for (const Search* const search : unpredicted) {
      PrefetchLine(GetCellAddress(*search->node, search->begin + (search->count >> 2)));
      PrefetchLine(GetCellAddress(*search->node, search->pivot + 1 + ((search->count - 1) >> 2)));
    }
  }
}

void BatchDescender::LeaveInnerNode(Search& search) {
  Descent& descent = *search.descent;
  const size_t child_index = GetChildIndex({static_cast<uint16_t>(search.begin), search.is_match});
  const PageId child = GetUncheckedChild(*search.node, child_index);
  // The descent enters the node again, and goes on if its parent is unchanged.
  if (!search.frame->IsOptimisticReadValid(search.latch_version)) [[unlikely]] {
    return;
  }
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
  search.first_step = 1;
  const size_t key_bytes = search.descent->key.size();
  const bool is_short_key = key_bytes > 0 && key_bytes <= kHeadBytes;
  const bool is_child_inner = search.level > 1;
  if (is_last_child || !(is_short_key || is_child_inner)) return;
  const KeyHead lower_bound = LoadCellHead(*search.node, child_index);
  const KeyHead head_range = LoadCellHead(*search.node, child_index + 1) - lower_bound;
  const KeyHead head_offset = std::min(search.head - lower_bound, head_range);
  const size_t padding_bits = is_short_key ? 8 * (kHeadBytes - key_bytes) : 0;
  const KeyHead range = head_range >> padding_bits;
  if (range == 0) return;
  if (is_short_key && range < kMaxInterpolatedRange) {
    const auto offset = static_cast<uint32_t>(head_offset >> padding_bits);
    search.predicted_index = static_cast<uint16_t>(offset);
    search.predicted_fraction = (static_cast<float>(offset) + 0.5F) / static_cast<float>(static_cast<uint32_t>(range));
  } else if (const float float_range = ConvertToFloat(head_range);
             is_child_inner && lower_bound != 0 && float_range > 0) {
    // An empty separator says nothing about the child's first key.
    search.predicted_fraction = ConvertToFloat(head_offset) / float_range;
    search.first_step = kFirstStepForSparseKeys;
  }
}

void BatchDescender::LeaveLeaf(BufferPool& pool, LoopIndex loop, Search& search) {
  Descent& descent = *search.descent;
  const Lsn page_lsn = search.node->lsn;
  if (search.frame->IsOptimisticReadValid(search.latch_version)) [[likely]] {
    descent.hint.frame = search.frame;
    descent.hint.structure_version = search.structure_version;
    descent.hint.latch_version = search.latch_version;
    descent.hint.page_lsn = page_lsn;
    descent.hint.position = {static_cast<uint16_t>(search.begin), search.is_match};
    return FinishDescent(descent, *search.node);
  }
  // A leaf that every transaction changes would fail each attempt without a latch.
  RecordProbe("engine.leaf_changed_during_search");
  const SharedLatch leaf = pool.TryLatchShared(*search.frame, descent.page_id, loop);
  if (!leaf || search.frame->structure_version != search.structure_version) return;
  descent.hint.SetLeaf(leaf, SearchCells(leaf.GetPage(), descent.key));
  FinishDescent(descent, leaf.GetPage());
}

void BatchDescender::FinishDescent(Descent& descent, const Page& leaf) {
  descent.state = State::kFinished;
  const CellPosition position = descent.hint.position;
  descent.cell = position.is_match ? GetCellAddress(leaf, position.index) : PredictNextCell(leaf);
  PrefetchCell(descent.cell);
}

}  // namespace hexad::engine
