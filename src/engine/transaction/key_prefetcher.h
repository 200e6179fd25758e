// Looks up the keys that a session has announced, all at once.
//
// The processor cache misses of their descents overlap (btree/batch_descender.h), as do the loads of pages that are not
// cached. It also moves that work to before the transaction takes its first lock.
#pragma once

#include <string_view>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "engine/btree/batch_descender.h"
#include "engine/locks/row_locks.h"
#include "engine/transaction/spare_buffers.h"
#include "runtime/arena.h"

namespace hexad::engine {

// For one fiber. Everything here is a hint: a descent that meets any difficulty is abandoned.
class KeyPrefetcher {
 public:
  enum class Use : uint8_t { kRead, kLock };

  struct KeyDescent : Descent {
    KeyDescent(TreeId key_tree, PageId root, std::string_view search_key, uint64_t key_hash, Use key_use)
        : Descent(search_key, root), tree(key_tree), hash(key_hash), use(key_use) {}

    [[nodiscard]] CellQuery GetQuery() const { return {key, /*may_insert=*/use == Use::kLock}; }

    TreeId tree;
    uint64_t hash;
    // In the state kMissing: the partial frame into which the key's cell was to be read, or null.
    Frame* partial_frame = nullptr;
    Use use;
  };
  struct Buffers {
    Arena keys;
    std::vector<KeyDescent> descents;
  };

  KeyPrefetcher(BufferPool& pool, const SnapshotManager& snapshots, PerLoop<BatchDescender>& descenders,
                SpareBuffers<Buffers>& spare_buffers)
      : pool_(pool), snapshots_(snapshots), descenders_(descenders), loan_(spare_buffers) {}

  // Forgets the keys of earlier batches.
  void AddKey(LoopIndex loop, TreeId tree, PageId root, std::string_view key, uint64_t hash, Use use);

  // Ends the batch, runs its descents, and starts loading the pages at which they stop. Never suspends.
  void ResolveKeys(LoopIndex loop) {
    if (!is_resolved_) StartDescents(loop);
  }
  // The same, for keys that will all be used. Suspends until the descents have reached their leaves, and throws as
  // BufferPool::LoadPage does.
  void ResolveKeysAndLoadPages(const CallContext& context) {
    if (!is_resolved_) CompleteDescents(context);
  }

  // The steps of ResolveKeysAndLoadPages, for a caller that loads other pages in the same rounds.
  using PageList = absl::InlinedVector<PageId, 32>;
  [[nodiscard]] bool IsResolved() const { return is_resolved_; }
  // Returns true if a descent has stopped at a page that is not cached.
  bool RunDescents(LoopIndex loop);
  void ListMissingPages(PageList& page_ids) const;
  // Those of them whose loads have not started.
  [[nodiscard]] LoadCount CountMissingPages() const;
  // Follows the wait for admission. A descent whose leaf has been evicted meanwhile stops at it again.
  void ReopenEvictedDescents();
  void PrefetchMissingPages(LoopIndex loop);
  // Follows the wait for those pages. Suspends if a load has not started or has failed.
  void ResumeDescents(const CallContext& context);

  // Keys are expected in the order in which they were added. Returns an invalid hint if there is none.
  const LeafHint& TakeHint(TreeId tree, std::string_view key, uint64_t hash);

  // The hashes of the batch's keys that are present and will be locked. Empty after the batch's first call.
  absl::InlinedVector<uint64_t, 32> TakeLockHashes();
  // Prefetches the locks that the batch's keys will take.
  void PrefetchLocks(const RowLocks& locks) const;
  // Prefetches the batch's leaves again, after a wait has pushed them out of the processor's cache.
  void PrefetchLeaves();
  // Forgets the batch, unless the next transaction may use some of its keys.
  void EndTransaction(LoopIndex loop);
  // Ends the batch without running its descents.
  void DiscardUnresolvedKeys();

 private:
  friend class BufferLoan<Buffers>;
  using State = Descent::State;

  void SwapBuffers(Buffers& buffers);
  void ForgetKeys();
  void StartDescents(LoopIndex loop);
  // Returns true if no descent is left in the state kMissing.
  bool FinishDescentsAtCells(LoopIndex loop);
  // Suspends, as ResumeDescents does.
  void LoadMissingPages(const CallContext& context);
  void CompleteDescents(const CallContext& context);

  BufferPool& pool_;
  const SnapshotManager& snapshots_;
  PerLoop<BatchDescender>& descenders_;
  BufferLoan<Buffers> loan_;
  Arena keys_;
  std::vector<KeyDescent> descents_;
  bool is_resolved_ = true;
  bool has_lock_hashes_ = false;
  size_t next_hint_index_ = 0;
};

}  // namespace hexad::engine
