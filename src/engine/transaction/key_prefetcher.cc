#include "engine/transaction/key_prefetcher.h"

#include <algorithm>

#include "engine/btree/key_order.h"
#include "runtime/probe.h"

namespace hexad::engine {
namespace {

constexpr size_t kMaxBatchKeyCount = 128;
// One for each level of a tall tree. In a tiny cache, the pages of one round may displace each other.
constexpr size_t kMaxLoadRoundCount = 5;
constexpr LeafHint kInvalidHint;

}  // namespace

void KeyPrefetcher::AddKey(LoopIndex loop, TreeId tree, PageId root, std::string_view key, uint64_t hash, Use use) {
  if (descents_.size() == kMaxBatchKeyCount) ResolveKeys(loop);
  if (std::exchange(is_resolved_, false)) {
    ForgetKeys();
    loan_.BorrowBuffers(loop, *this);
  }
  descents_.emplace_back(tree, root, keys_.CopyBytes(key), hash, use);
  has_lock_hashes_ |= use == Use::kLock;
}

absl::InlinedVector<uint64_t, 32> KeyPrefetcher::TakeLockHashes() {
  absl::InlinedVector<uint64_t, 32> hashes;
  if (!std::exchange(has_lock_hashes_, false)) return hashes;
  for (const KeyDescent& descent : descents_) {
    if (descent.use == Use::kLock && descent.hint.position.is_match) hashes.push_back(descent.hash);
  }
  return hashes;
}

const LeafHint& KeyPrefetcher::TakeHint(TreeId tree, std::string_view key, uint64_t hash) {
  for (size_t index = next_hint_index_; index < descents_.size(); ++index) {
    const KeyDescent& descent = descents_[index];
    if (descent.hash != hash || descent.tree != tree || !AreKeysEqual(descent.key, key)) continue;
    next_hint_index_ = index + 1;
    return descent.hint;
  }
  return kInvalidHint;
}

// In a loop of their own, because a prefetch waits for its address translation, and only nearby ones overlap.
void KeyPrefetcher::PrefetchLocks(const RowLocks& locks) const {
  for (const KeyDescent& descent : descents_) {
    if (descent.use == Use::kLock) locks.PrefetchLock(descent.hash);
  }
}

void KeyPrefetcher::PrefetchLeaves() {
  for (const KeyDescent& descent : descents_) {
    if (descent.cell == nullptr) continue;
    pool_.GetFrames().PrefetchFrame(descent.hint.frame);
    PrefetchCell(descent.cell);
    if (!descent.hint.position.is_match) PrefetchSlots(pool_.GetFrames().GetPage(*descent.hint.frame));
  }
}

void KeyPrefetcher::EndTransaction(LoopIndex loop) {
  if (!is_resolved_ || next_hint_index_ < descents_.size()) return;
  ForgetKeys();
  loan_.ReturnBuffers(loop, *this);
}

void KeyPrefetcher::DiscardUnresolvedKeys() {
  if (std::exchange(is_resolved_, true)) return;
  ForgetKeys();
  has_lock_hashes_ = false;
}

void KeyPrefetcher::SwapBuffers(Buffers& buffers) {
  keys_.Swap(buffers.keys);
  descents_.swap(buffers.descents);
}

void KeyPrefetcher::ForgetKeys() {
  descents_.clear();
  keys_.Clear();
  next_hint_index_ = 0;
}

void KeyPrefetcher::StartDescents(LoopIndex loop) {
  if (RunDescents(loop)) PrefetchMissingPages(loop);
}

void KeyPrefetcher::CompleteDescents(const CallContext& context) {
  if (!RunDescents(context.loop)) return;
  std::optional<LoadThrottle::Reservation> reservation;
  LoadCount count = CountMissingPages();
  // A descent that waits for an inner node needs its cell afterwards.
  count.cell_count = std::ranges::count(descents_, State::kMissing, &Descent::state);
  pool_.ReserveLoads(count, context, reservation);
  ReopenEvictedDescents();
  for (size_t round = 0; round < kMaxLoadRoundCount; ++round) {
    PrefetchMissingPages(context.loop);
    PageList page_ids;
    ListMissingPages(page_ids);
    pool_.WaitForLoads(page_ids, context);
    ResumeDescents(context);
    if (!RunDescents(context.loop)) return;
  }
}

void KeyPrefetcher::ListMissingPages(PageList& page_ids) const {
  for (const KeyDescent& descent : descents_) {
    if (descent.state == State::kMissing) page_ids.push_back(descent.page_id);
  }
}

LoadCount KeyPrefetcher::CountMissingPages() const {
  LoadCount count;
  for (const KeyDescent& descent : descents_) {
    if (descent.state != State::kMissing || pool_.FindFrame(descent.page_id) != nullptr) continue;
    ++(descent.needs_only_cell ? count.cell_count : count.page_count);
  }
  return count;
}

void KeyPrefetcher::ReopenEvictedDescents() {
  for (KeyDescent& descent : descents_) {
    if (descent.state != State::kFinished || descent.hint.frame == nullptr || descent.hint.IsValid()) continue;
    descent.state = State::kMissing;
  }
}

void KeyPrefetcher::ResumeDescents(const CallContext& context) {
  if (!FinishDescentsAtCells(context.loop)) LoadMissingPages(context);
}

bool KeyPrefetcher::FinishDescentsAtCells(LoopIndex loop) {
  // All of these have left the processor's cache during the wait.
  PrefetchBytes<PrefetchLineToWrite>(
      {reinterpret_cast<const char*>(descents_.data()), descents_.size() * sizeof(KeyDescent)});
  for (const KeyDescent& descent : descents_) {
    PrefetchLine(descent.parent);
    PrefetchLine(descent.key.data());
    if (descent.partial_frame == nullptr) continue;
    PrefetchLineToWrite(descent.partial_frame);
    PrefetchCell(reinterpret_cast<const char*>(&pool_.GetFrames().GetPage(*descent.partial_frame)));
  }
  bool has_missing_page = false;
  for (KeyDescent& descent : descents_) {
    if (descent.state != State::kMissing) continue;
    // The latch fails if the frame is loading, or has another page by now.
    if (Frame* const frame = std::exchange(descent.partial_frame, nullptr);
        frame != nullptr && descent.IsParentUnchanged()) {
      BatchDescender::EnterPartialLeaf(pool_, loop, *frame, descent);
    }
    has_missing_page |= descent.state == State::kMissing;
  }
  return !has_missing_page;
}

void KeyPrefetcher::LoadMissingPages(const CallContext& context) {
  bool has_restarted_loads = false;
  for (KeyDescent& descent : descents_) {
    if (descent.state != State::kMissing) continue;
    // Pages that have been evicted meanwhile are read together.
    if (pool_.FindFrame(descent.page_id) == nullptr && !std::exchange(has_restarted_loads, true)) {
      PrefetchMissingPages(context.loop);
    }
    descent.needs_only_cell ? pool_.LoadLeaf(descent.page_id, descent.GetQuery(), context)
                            : pool_.LoadPage(descent.page_id, context);
    // If the load has failed, the key's statement repeats it and reports the error.
    descent.state = pool_.FindFrame(descent.page_id) != nullptr ? State::kRunning : State::kFinished;
  }
  for (KeyDescent& descent : descents_) {
    // A split of any sibling changes the parent. Without a hint, the key's statement would descend alone.
    const bool has_outdated_parent = descent.state == State::kRunning && !descent.IsParentUnchanged();
    // One of those loads may have suspended.
    const bool has_lost_leaf =
        descent.state == State::kFinished && descent.hint.frame != nullptr && !descent.hint.IsValid();
    if (!has_outdated_parent && !has_lost_leaf) continue;
    RecordProbe("engine.descent_restarted");
    descent.RestartAtRoot();
  }
}

void KeyPrefetcher::PrefetchMissingPages(LoopIndex loop) {
  // The descents have only read these lines, which other loops share.
  for (const KeyDescent& descent : descents_) {
    if (descent.state == State::kMissing) pool_.GetFrames().GetTable().PrefetchBucketToWrite(descent.page_id);
  }
  for (auto descent = descents_.begin(); descent != descents_.end(); ++descent) {
    if (descent->state != State::kMissing) continue;
    const auto needs_other_key = [&](const Descent& other) {
      return other.page_id == descent->page_id && (!other.needs_only_cell || other.key != descent->key);
    };
    if (descent->needs_only_cell && std::any_of(descent + 1, descents_.end(), needs_other_key)) {
      descent->needs_only_cell = false;
    }
    descent->needs_only_cell ? pool_.PrefetchLeaf(descent->page_id, descent->GetQuery(), loop)
                             : pool_.PrefetchPage(descent->page_id, loop);
    Frame* const frame = descent->needs_only_cell ? pool_.FindFrame(descent->page_id) : nullptr;
    descent->partial_frame = frame != nullptr && frame->is_partial ? frame : nullptr;
  }
}

bool KeyPrefetcher::RunDescents(LoopIndex loop) {
  is_resolved_ = true;
  // Only on the writer does a validated descent prove that it has found the key's leaf.
  const bool keeps_hints = snapshots_.IsWriter();
  BatchDescender& descender = descenders_[loop];
  for (KeyDescent& descent : descents_) {
    if (descent.state == State::kRunning) descender.AddDescent(descent);
  }
  descender.RunDescents(pool_, loop);
  if (!keeps_hints) next_hint_index_ = descents_.size();
  return std::ranges::find(descents_, State::kMissing, &Descent::state) != descents_.end();
}

}  // namespace hexad::engine
