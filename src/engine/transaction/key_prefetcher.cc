#include "engine/transaction/key_prefetcher.h"

#include <algorithm>

namespace hexad::engine {
namespace {

constexpr size_t kMaxBatchKeyCount = 128;
// A replica's pages may be at different log positions, so their pointers can form a cycle.
constexpr size_t kMaxStepCount = 64;
// One for each level of a tall tree. In a tiny cache, the pages of one round may displace each other.
constexpr size_t kMaxLoadRoundCount = 5;

}  // namespace

void KeyPrefetcher::AddKey(LoopIndex loop, TreeId tree, PageId root, std::string_view key, uint64_t hash, Use use) {
  if (descents_.size() == kMaxBatchKeyCount) ResolveKeys(loop);
  if (std::exchange(is_resolved_, false)) {
    descents_.clear();
    keys_.Clear();
    next_hint_index_ = 0;
  }
  descents_.push_back({.tree = tree, .key = keys_.CopyBytes(key), .hash = hash, .use = use, .page_id = root});
  has_lock_hashes_ |= use == Use::kLock;
}

absl::InlinedVector<uint64_t, 32> KeyPrefetcher::TakeLockHashes() {
  absl::InlinedVector<uint64_t, 32> hashes;
  if (!std::exchange(has_lock_hashes_, false)) return hashes;
  for (const Descent& descent : descents_) {
    if (descent.use == Use::kLock && descent.hint.position.is_match) hashes.push_back(descent.hash);
  }
  return hashes;
}

LeafHint KeyPrefetcher::TakeHint(TreeId tree, std::string_view key, uint64_t hash) {
  for (size_t index = next_hint_index_; index < descents_.size(); ++index) {
    const Descent& descent = descents_[index];
    if (descent.hash != hash || descent.tree != tree || descent.key != key) continue;
    next_hint_index_ = index + 1;
    return descent.hint;
  }
  return {};
}

void KeyPrefetcher::PrefetchLeaves() {
  for (const Descent& descent : descents_) {
    if (descent.cell == nullptr) continue;
    pool_.GetFrames().PrefetchFrame(descent.frame);
    PrefetchCell(descent.cell);
    if (!descent.hint.position.is_match) PrefetchSlots(pool_.GetFrames().GetPage(*descent.frame));
  }
}

void KeyPrefetcher::StartDescents(LoopIndex loop) {
  if (RunDescents(loop)) PrefetchMissingPages(loop);
}

void KeyPrefetcher::CompleteDescents(const CallContext& context) {
  if (!RunDescents(context.loop)) return;
  std::optional<LoadThrottle::Reservation> reservation;
  LoadCount count = CountMissingPages();
  // A descent that waits for an inner node needs its cell afterwards.
  count.cell_count = std::ranges::count(descents_, Stage::kMissing, &Descent::stage);
  pool_.ReserveLoads(count, context, reservation);
  for (size_t round = 0; round < kMaxLoadRoundCount; ++round) {
    PrefetchMissingPages(context.loop);
    PageList page_ids;
    ListMissingPages(page_ids);
    pool_.WaitForLoads(page_ids, context, [&] { PrefetchMissingPages(context.loop); });
    ResumeDescents(context);
    if (!RunDescents(context.loop)) return;
  }
}

void KeyPrefetcher::ListMissingPages(PageList& page_ids) const {
  for (const Descent& descent : descents_) {
    if (descent.stage == Stage::kMissing) page_ids.push_back(descent.page_id);
  }
}

LoadCount KeyPrefetcher::CountMissingPages() const {
  LoadCount count;
  for (const Descent& descent : descents_) {
    if (descent.stage != Stage::kMissing || pool_.FindFrame(descent.page_id) != nullptr) continue;
    ++(descent.needs_only_cell ? count.cell_count : count.page_count);
  }
  return count;
}

void KeyPrefetcher::ResumeDescents(const CallContext& context) {
  // Another loop has written these frames, so each would be a processor cache miss in turn.
  for (const Descent& descent : descents_) {
    if (descent.stage == Stage::kMissing) pool_.GetFrames().GetTable().PrefetchFrame(descent.page_id);
  }
  for (Descent& descent : descents_) {
    if (descent.stage != Stage::kMissing) continue;
    descent.needs_only_cell ? pool_.LoadLeaf(descent.page_id, descent.GetQuery(), context)
                            : pool_.LoadPage(descent.page_id, context);
    // If the load has failed, the key's statement repeats it and reports the error.
    descent.stage = pool_.FindFrame(descent.page_id) != nullptr ? Stage::kEnterNode : Stage::kFinished;
  }
}

void KeyPrefetcher::PrefetchMissingPages(LoopIndex loop) {
  for (auto descent = descents_.begin(); descent != descents_.end(); ++descent) {
    if (descent->stage != Stage::kMissing) continue;
    const auto needs_other_key = [&](const Descent& other) {
      return other.page_id == descent->page_id && (!other.needs_only_cell || other.key != descent->key);
    };
    if (descent->needs_only_cell && std::any_of(descent + 1, descents_.end(), needs_other_key)) {
      descent->needs_only_cell = false;
    }
    descent->needs_only_cell ? pool_.PrefetchLeaf(descent->page_id, descent->GetQuery(), loop)
                             : pool_.PrefetchPage(descent->page_id, loop);
  }
}

bool KeyPrefetcher::RunDescents(LoopIndex loop) {
  is_resolved_ = true;
  // Only on the writer does a validated descent prove that it has found the key's leaf.
  const bool keeps_hints = snapshots_.IsWriter();
  bool has_progressed = true;
  for (size_t step = 0; step < kMaxStepCount && std::exchange(has_progressed, false); ++step) {
    for (Descent& descent : descents_) {
      if (descent.stage == Stage::kFinished || descent.stage == Stage::kMissing) continue;
      has_progressed = true;
      if (descent.stage == Stage::kPrefetchFrame) {
        pool_.GetFrames().GetTable().PrefetchFrame(descent.page_id);
        descent.stage = Stage::kEnterNode;
      } else {
        descent.stage = descent.stage == Stage::kEnterNode ? EnterNode(descent, loop) : SearchNode(descent, loop);
      }
    }
  }
  if (!keeps_hints) next_hint_index_ = descents_.size();
  return std::ranges::find(descents_, Stage::kMissing, &Descent::stage) != descents_.end();
}

KeyPrefetcher::Stage KeyPrefetcher::EnterNode(Descent& descent, LoopIndex loop) {
  Frame* const frame = pool_.FindFrame(descent.page_id);
  if (frame == nullptr || frame->is_loading) return Stage::kMissing;
  const SharedLatch latch = pool_.TryLatchShared(*frame, descent.page_id, loop);
  if (!latch || (descent.frame != nullptr && descent.frame->GetLatchVersion() != descent.version)) {
    return Stage::kFinished;
  }
  const bool is_partial = IsPartialPage(latch.GetPage());
  if (is_partial && !CoversKey(latch.GetPage(), descent.key)) return Stage::kMissing;
  descent.frame = frame;
  if (is_partial) return FinishDescent(descent, latch, GetPartialPosition(latch.GetPage()));
  descent.version = latch.GetVersion();
  descent.search = CellSearch(latch.GetPage());
  descent.search.PrefetchPivots(latch.GetPage());
  return Stage::kSearchNode;
}

KeyPrefetcher::Stage KeyPrefetcher::SearchNode(Descent& descent, LoopIndex loop) {
  const SharedLatch latch = pool_.TryLatchShared(*descent.frame, descent.page_id, loop);
  if (!latch || latch.GetVersion() != descent.version) return Stage::kFinished;
  const Page& node = latch.GetPage();
  descent.search.NarrowRange(node, descent.key);
  if (!descent.search.IsFinished()) {
    descent.search.PrefetchPivots(node);
    return Stage::kSearchNode;
  }
  const CellPosition position = descent.search.GetPosition();
  if (GetLevel(node) == 0) return FinishDescent(descent, latch, position);
  if (GetCellCount(node) == 0) return Stage::kFinished;
  descent.page_id = GetChild(node, GetChildIndex(position));
  descent.needs_only_cell = GetLevel(node) == 1;
  pool_.GetFrames().GetTable().PrefetchBucket(descent.page_id);
  return Stage::kPrefetchFrame;
}

KeyPrefetcher::Stage KeyPrefetcher::FinishDescent(Descent& descent, const SharedLatch& leaf, CellPosition position) {
  descent.hint = LeafHint(leaf, position);
  descent.cell = position.is_match ? GetCell(leaf.GetPage(), position.index).data() : PredictNextCell(leaf.GetPage());
  PrefetchCell(descent.cell);
  return Stage::kFinished;
}

}  // namespace hexad::engine
