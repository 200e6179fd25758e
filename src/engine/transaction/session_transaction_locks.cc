// The part of SessionTransaction that locks trees and rows, and reads locked rows in the latest committed state.
#include <algorithm>

#include "absl/cleanup/cleanup.h"
#include "engine/error.h"
#include "engine/transaction/session_transaction.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::engine {
namespace {

// After this many rounds of reads, deferred statements keep their locks even if a leaf is missing. In a tiny cache, the
// pages of one round may displace each other.
constexpr size_t kMaxReloadRoundCount = 4;

struct MissingLeaf {
  // The leaf, or its first ancestor that is not cached.
  PageId page_id;
  std::string_view key;
  bool needs_only_cell = false;
};
using MissingLeaves = absl::InlinedVector<MissingLeaf, 8>;

// True if `frame` is a partial leaf that `write` would split, which needs the whole page.
bool NeedsWholeLeaf(BufferPool& pool, LoopIndex loop, Frame& frame, PageId page_id, std::string_view key,
                    const WriteSet::Write* write) {
  if (!frame.is_partial || write == nullptr || write->is_erase || !FitsInLeaf(key, write->value)) return false;
  const SharedLatch leaf = pool.TryLatchShared(frame, page_id, loop);
  const std::optional<CellPosition> position = leaf ? FindPartialKey(leaf.GetPage(), key) : std::nullopt;
  if (!position) return false;
  const Page& page = leaf.GetPage();
  const size_t free_bytes = kSlottedCapacityBytes - GetUsedBytes(page);
  return position->is_match
             ? write->value.size() > free_bytes + ParseLeafCell(GetCell(page, position->index)).value.size()
             : GetStoredLeafBytes(key, write->value) > free_bytes;
}

// What the commit of `write_set` would have to read. Empty if the loop has not read from the volume recently. Never
// suspends.
MissingLeaves ListMissingLeaves(Components& engine, LoopIndex loop, WriteSet& write_set) {
  MissingLeaves leaves;
  if (!engine.miss_history.HasRecentMiss(loop)) return leaves;
  for (const WriteSet::Row& row : write_set.GetRows()) {
    Frame* frame = row.hint.frame;
    PageId page_id = frame != nullptr ? frame->GetPageId() : kReservedPage;
    if (!row.hint.IsValid()) {
      const PageId root = engine.directory.FindCachedRoot(loop, row.tree);
      if (root == kReservedPage) continue;
      const NodeSearch search = SearchNode(engine.pool, loop, root, row.key, 0);
      if (search.outcome == NodeSearch::Outcome::kMissing) {
        const bool is_partial = search.frame != nullptr && search.frame->is_partial;
        leaves.push_back({search.page_id, row.key, search.is_leaf_missing || is_partial});
      }
      if (search.outcome != NodeSearch::Outcome::kFound) continue;
      frame = search.frame;
      page_id = search.page_id;
    }
    if (page_id != kReservedPage &&
        NeedsWholeLeaf(engine.pool, loop, *frame, page_id, row.key, write_set.FindWrite(row))) {
      leaves.push_back({page_id, row.key, /*needs_only_cell=*/false});
    }
  }
  return leaves;
}

// Suspends for one round of reads. Whoever needs a page whose read has failed repeats it, and reports the error.
void LoadLeaves(BufferPool& pool, const CallContext& context, const MissingLeaves& leaves) {
  RecordProbe("engine.leaves_loaded_before_locks");
  const auto cell_count = static_cast<size_t>(std::ranges::count_if(leaves, &MissingLeaf::needs_only_cell));
  std::optional<LoadThrottle::Reservation> reservation;
  pool.ReserveLoads({leaves.size() - cell_count, cell_count}, context, reservation, LoadThrottle::Priority::kCommit);
  KeyPrefetcher::PageList page_ids;
  for (const MissingLeaf& leaf : leaves) {
    leaf.needs_only_cell ? pool.PrefetchLeaf(leaf.page_id, {leaf.key, /*may_insert=*/true}, context.loop)
                         : pool.PrefetchPage(leaf.page_id, context.loop);
    page_ids.push_back(leaf.page_id);
  }
  pool.WaitForLoads(page_ids, context);
}

bool Covers(std::span<const TreeLock> held_locks, TreeLock lock) {
  return std::ranges::any_of(held_locks,
                             [lock](TreeLock held) { return held.tree == lock.tree && held.mode >= lock.mode; });
}

}  // namespace

void SessionTransaction::PrefetchLocks(TreeId tree, std::span<const std::string> keys) {
  RowLocks::HashBatch hashes;
  for (const std::string& key : keys) hashes.push_back(HashKey(tree, key));
  engine_.row_locks.PrefetchHolders(hashes);
}

bool SessionTransaction::LockAndGet(TreeId tree, std::string_view key, std::string& value) {
  return LockAndGetRow(AddRowToLock(tree, key), /*checks_snapshot=*/true, value);
}

bool SessionTransaction::LockAndGetIfPresent(TreeId tree, std::string_view key, std::string& value) {
  WriteSet::Row& row = AddRowToLock(tree, key);
  if (write_set_.FindWrite(row) == nullptr && !MayBeCommitted(row)) return false;
  Snapshot snapshot(engine_.snapshots);
  wait_snapshot_ = &snapshot;
  const absl::Cleanup clear_wait_snapshot = [this] { wait_snapshot_ = nullptr; };
  return LockAndGetRow(row, /*checks_snapshot=*/true, value) && !(snapshot.IsHeld() && WasDeletedSince(row, snapshot));
}

bool SessionTransaction::LockAndGetSameEntry(TreeId tree, std::string_view key, std::string& value) {
  return LockAndGetSameRow(tree, key, /*may_wait=*/true, value);
}

bool SessionTransaction::TryLockAndGetSameEntry(TreeId tree, std::string_view key, std::string& value) {
  return LockAndGetSameRow(tree, key, /*may_wait=*/false, value);
}

bool SessionTransaction::LockAndGetSameRow(TreeId tree, std::string_view key, bool may_wait, std::string& value) {
  const Savepoint position = GetPosition();
  WriteSet::Row& row = AddRowToLock(tree, key);
  const WriteSet::Write* const write = write_set_.FindWrite(row);
  if (write != write_set_.FindWrite(row, visible_write_count_)) return false;
  const auto row_index = static_cast<size_t>(&row - write_set_.GetRows().data());
  const bool was_owned = write != nullptr || (row.is_locked && row_index < view_row_count_);
  if (!may_wait && !TryLockRow(row)) {
    RollbackToPosition(position);
    return false;
  }
  const Lsn earlier_observed_lsn = observed_lsn_;
  const bool is_present = LockAndGetRow(row, /*checks_snapshot=*/true, value);
  if (was_owned || MustMatchSnapshot(row)) return is_present;
  // To clients, a commit holds its locks until it is durable. Skipping its row therefore reveals nothing of it.
  if (!may_wait && observed_lsn_ > std::max(earlier_observed_lsn, engine_.snapshots.GetVisibleLsn()) &&
      (!is_present || !HasValueAtSnapshot(row, value))) {
    RecordProbe("engine.undurable_row_skipped");
    observed_lsn_ = earlier_observed_lsn;
  } else if (!WasDeletedSince(row, GetStatementSnapshot())) {
    return is_present;
  }
  RollbackToPosition(position);
  return false;
}

bool SessionTransaction::HasValueAtSnapshot(const WriteSet::Row& row, std::string_view value) {
  std::string snapshot_value;
  return ReadEntry(GetStatementSnapshot(), visible_write_count_, row.tree, row.key, snapshot_value) &&
         snapshot_value == value;
}

bool SessionTransaction::LockAndGetLatest(TreeId tree, std::string_view key, std::string& value) {
  return LockAndGetRow(AddRowToLock(tree, key), /*checks_snapshot=*/false, value);
}

void SessionTransaction::LockKey(TreeId tree, std::string_view key) { LockRow(AddRowToLock(tree, key)); }

bool SessionTransaction::IsLockedByOther(TreeId tree, std::string_view key) {
  const uint64_t hash = HashKey(tree, key);
  const WriteSet::Row* const row = write_set_.FindRow(tree, key, hash);
  return (row == nullptr || !row->is_locked) && engine_.row_locks.IsLocked(hash);
}

bool SessionTransaction::HasHiddenWrite(TreeId tree, std::string_view key) {
  const WriteSet::Row* const row = write_set_.FindRow(tree, key, HashKey(tree, key));
  return row != nullptr && write_set_.FindWrite(*row) != write_set_.FindWrite(*row, visible_write_count_);
}

void SessionTransaction::SetLocksProvisional(bool are_provisional) {
  are_locks_provisional_ = are_provisional;
  owner_.provisional_hash.store(0, std::memory_order_relaxed);
  owner_.previous_provisional_hash.store(0, std::memory_order_relaxed);
}

bool SessionTransaction::MustMatchSnapshot(const WriteSet::Row& row) const {
  return isolation_ == Isolation::kRepeatableRead || (transaction_snapshot_.IsHeld() && row.tree > kCatalogTree);
}

bool SessionTransaction::MayConflictWithSnapshot(const WriteSet::Row& row) {
  if (!MustMatchSnapshot(row)) return false;
  return MayHaveChangedSince(
      row, (transaction_snapshot_.IsHeld() ? transaction_snapshot_ : GetStatementSnapshot()).GetLsn());
}

bool SessionTransaction::LockAndGetRow(WriteSet::Row& row, bool checks_snapshot, std::string& value) {
  if (const WriteSet::Write* const write = write_set_.FindWrite(row)) {
    LockRow(row);
    return write->ReadValue(value);
  }

  SharedLatch leaf = LockRowAndLatchLeaf(row);
  if (deferred_.IsDeferring()) deferred_.RecordRead(row);
  const bool is_present = row.hint.position.is_match;
  const std::string_view cell = is_present ? GetCell(leaf.GetPage(), row.hint.position.index) : "";
  const LeafEntry entry = is_present ? ParseLeafCell(cell) : LeafEntry();
  if (is_present) value = entry.value;
  if (checks_snapshot && MayConflictWithSnapshot(row)) {
    const std::string latest_cell(cell);
    leaf.Release();
    CheckUnchangedSinceSnapshot(row, latest_cell);
  }
  leaf.Release();
  if (!entry.is_overflow) return is_present;
  // Only the row's lock keeps its overflow pages from being freed.
  if (deferred_.IsDeferring()) throw Error(sql_state::kSerializationFailure, "a deferred statement read a large value");
  reader_.ExpandReference(kCurrentVersion, value);
  return true;
}

bool SessionTransaction::Insert(TreeId tree, std::string_view key, std::string_view value) {
  WriteSet::Row& row = AddRowToLock(tree, key);
  if (const WriteSet::Write* const write = write_set_.FindWrite(row)) {
    LockRow(row);
    if (!write->is_erase) return false;
  } else {
    if (!TryLockAbsentRow(row)) LockRowAndLatchLeaf(row);
    if (deferred_.IsDeferring()) deferred_.RecordRead(row);
    if (row.hint.position.is_match) return false;
    // The new entry would hide an erased one that the snapshot has to keep showing.
    if (MayConflictWithSnapshot(row)) CheckUnchangedSinceSnapshot(row, "");
  }
  AddWrite(row, value, Erasure::kNone);
  return true;
}

bool SessionTransaction::TryDeferStatement() {
  if (!deferred_.CanAddStatement()) return false;
  if (deferred_.IsDeferring()) {
    EnsureBuffersBorrowed();
  } else {
    deferral_start_ = GetPosition();
  }
  deferred_.AddStatement();
  return true;
}

void SessionTransaction::AcquireDeferredLocks(absl::FunctionRef<void(size_t)> run_statement) {
  EnsureBuffersBorrowed();
  deferred_.EndStatement();
  // The announced keys have served the deferred statements.
  prefetcher_.TakeLockHashes();
  const auto list_missing_leaves = [this] { return ListMissingLeaves(engine_, context_.loop, write_set_); };
  // After a wait, most of what there is to repeat, and most cache misses, can still precede the locks.
  const auto prepare_to_commit = [&] {
    prefetcher_.PrefetchLeaves();
    for (const DeferredLocks::Lock& lock : deferred_.GetLocks()) {
      const WriteSet::Row& row = deferred_.GetRow(lock);
      engine_.row_locks.PrefetchLock(row.hash);
      if (const WriteSet::Write* const write = write_set_.FindWrite(row)) PrefetchCell(write->value.begin());
    }
    // A read here would delay the lock's other waiters, which depend on this wake-up.
    if (list_missing_leaves().empty()) RefreshDeferredReads(run_statement);
  };
  // Later statements' tree locks are already held, so a cycle through this wait may be no deadlock in statement order.
  const LockWaitLimits limits = GetSpeculativeWaitLimits();
  for (size_t round = 0;; ++round) {
    reservation_.WaitUntilFree(deferred_.ListPresentRowHashes(), {context_.deadline}, prepare_to_commit);
    const Savepoint unlocked_position = GetPosition();
    for (const DeferredLocks::Lock& lock : deferred_.GetLocks()) {
      WriteSet::Row& row = deferred_.GetRow(lock);
      AcquireRowLock(row, limits);
      RecordObservation(engine_.row_locks.GetRecordedCommit(row.hash));
    }
    if (round == kMaxReloadRoundCount) break;
    const MissingLeaves missing_leaves = list_missing_leaves();
    if (missing_leaves.empty()) break;
    // Leaves can be evicted during any wait. If they were read under the locks, the waiters would lose theirs too.
    RollbackToPosition(unlocked_position);
    LoadLeaves(engine_.pool, context_, missing_leaves);
  }
  deferred_.StopDeferring();
  RefreshDeferredReads(run_statement);
}

LockWaitLimits SessionTransaction::GetSpeculativeWaitLimits() const {
  return {context_.deadline, engine_.options.deadlock_timeout, /*is_speculative=*/true};
}

// An advisory lock of a deferred statement precedes the row locks of earlier statements, so a cycle through a later
// wait may be no deadlock in statement order.
LockWaitLimits SessionTransaction::GetWaitLimits() const {
  if (deferred_.IsDeferring() && advisory_locks_.GetTransactionLockCount() > deferral_start_.advisory_lock_count) {
    return GetSpeculativeWaitLimits();
  }
  return {context_.deadline, lock_timeout_};
}

void SessionTransaction::RefreshDeferredReads(absl::FunctionRef<void(size_t)> run_statement) {
  for (DeferredLocks::Lock& lock : deferred_.GetLocks()) {
    if (!deferred_.MayHaveChanged(lock)) continue;
    WriteSet::Row& row = deferred_.GetRow(lock);
    if (row.hint.position.is_match) {
      prewriter_.Truncate(0);
      deferred_.RepeatStatement(lock, run_statement);
      continue;
    }
    lock.leaf_version = LockRowAndLatchLeaf(row).GetVersion();
    if (row.hint.position.is_match) throw Error(sql_state::kSerializationFailure, "a deferred key has been inserted");
  }
}

void SessionTransaction::UndoDeferredStatements() {
  RecordProbe("engine.deferred_statements_undone");
  deferred_.StopDeferring();
  reservation_.Release();
  RollbackToPosition(deferral_start_);
}

void SessionTransaction::LockTree(TreeId tree, TreeLockMode mode) {
  const TreeLock lock{tree, mode};
  if (!NeedsTreeLock(lock)) return;
  const LockWaitLimits limits = GetWaitLimits();
  if (mode <= TreeLockMode::kShared) return engine_.tree_locks.AcquireShared(owner_, lock, limits);
  // Before this tree, so that the awaited readers can still lock it for their next statements.
  if (mode == TreeLockMode::kExclusive) {
    for (const TreeId predecessor : engine_.replacements.ListPredecessors(tree)) LockTree(predecessor, mode);
  }
  engine_.tree_locks.AcquireExclusive(owner_, lock, limits);
  exclusive_trees_.push_back(lock);
  ObserveAllCommits();
}

void SessionTransaction::WaitForWriters(TreeId tree) {
  engine_.tree_locks.WaitForWriters(owner_, tree, GetWaitLimits());
  ObserveAllCommits();
}

void SessionTransaction::ObserveAllCommits() {
  RecordObservation(engine_.snapshots.GetLastCommitLsn());
  statement_snapshot_.Release();
}

bool SessionTransaction::TryLockTree(TreeId tree, TreeLockMode mode) {
  const TreeLock lock{tree, mode};
  return !NeedsTreeLock(lock) || engine_.tree_locks.TryAcquireShared(owner_, lock);
}

void SessionTransaction::ObserveExclusiveHolders(TreeId tree) {
  RecordObservation(engine_.tree_locks.GetReleasedLsn(tree));
}

void SessionTransaction::ObserveHoldersExcludingReads(TreeId tree) {
  const Lsn bound = engine_.tree_locks.GetReleasedLsn(tree);
  if (bound <= observed_lsn_ || bound <= engine_.snapshots.GetVisibleLsn()) return;
  if (const Lsn lsn = engine_.tree_locks.FindUndurableExclusiveLsn(tree); lsn != Lsn()) RecordObservation(lsn);
}

bool SessionTransaction::AcquireAdvisoryLock(const AdvisoryLock& lock, bool may_wait) {
  const LockWaitLimits limits = GetWaitLimits();
  const bool is_acquired = advisory_locks_.AcquireLock(lock, may_wait ? &limits : nullptr);
  // This also needs leadership: the locks of a deposed writer exclude nobody.
  RecordObservation(is_acquired ? engine_.advisory_locks.GetReleasedLsn(lock) : Lsn());
  return is_acquired;
}

bool SessionTransaction::ReleaseAdvisoryLock(const AdvisoryLock& lock) {
  return advisory_locks_.ReleaseSessionLock(lock, observed_lsn_);
}

void SessionTransaction::ReleaseAdvisoryLocks() { advisory_locks_.ReleaseSessionLocks(observed_lsn_); }

bool SessionTransaction::NeedsTreeLock(TreeLock lock) const {
  return is_writer_ && !Covers(owner_.shared_trees, lock) && !Covers(exclusive_trees_, lock);
}

WriteSet::Row& SessionTransaction::AddRowToLock(TreeId tree, std::string_view key) {
  const uint64_t hash = HashKey(tree, key);
  engine_.row_locks.PrefetchLock(hash);
  const size_t row_count = write_set_.GetRows().size();
  CheckKeyIsWritable(key);
  EnsureBuffersBorrowed();
  WriteSet::Row& row = write_set_.FindOrAddRow(tree, key, hash);
  if (deferred_.IsDeferring() && write_set_.GetRows().size() == row_count && !deferred_.MayLockAgain(row)) {
    throw Error(sql_state::kSerializationFailure, "deferred statements lock a key twice");
  }
  return row;
}

bool SessionTransaction::IsTreeOwned(TreeId tree) const {
  return Covers(exclusive_trees_, {tree, TreeLockMode::kWriteExclusive}) || FindCreatedTree(tree) != nullptr;
}

bool SessionTransaction::NeedsRowLock(const WriteSet::Row& row) const {
  return !deferred_.IsDeferring() && !row.is_locked && !IsTreeOwned(row.tree);
}

void SessionTransaction::LockRow(WriteSet::Row& row) {
  if (NeedsRowLock(row)) AcquireRowLock(row, {context_.deadline, lock_timeout_});
}

bool SessionTransaction::TryLockRow(WriteSet::Row& row) {
  if (!NeedsRowLock(row)) return true;
  const RowLocks::Acquisition acquisition = engine_.row_locks.TryAcquireLock(owner_, row.hash);
  if (acquisition == RowLocks::Acquisition::kAcquired) {
    row.is_locked = true;
    locked_rows_.push_back(&row - write_set_.GetRows().data());
  }
  return acquisition != RowLocks::Acquisition::kHeldByOther;
}

void SessionTransaction::AcquireRowLock(WriteSet::Row& row, const LockWaitLimits& limits) {
  const auto prepare_to_run = [this] { prefetcher_.PrefetchLeaves(); };
  if (are_locks_provisional_) {
    const uint64_t previous_hash = owner_.provisional_hash.load(std::memory_order_relaxed);
    owner_.previous_provisional_hash.store(previous_hash, std::memory_order_relaxed);
    owner_.provisional_hash.store(row.hash, std::memory_order_release);
  }
  RowLocks::Acquisition acquisition = reservation_.TryAcquireLock(row.hash);
  if (acquisition == RowLocks::Acquisition::kHeldByOther) {
    if (wait_snapshot_ != nullptr) AcquireSnapshot(*wait_snapshot_);
    acquisition = reservation_.AcquireLock(row.hash, limits, prepare_to_run);
  }
  if (acquisition == RowLocks::Acquisition::kAlreadyHeld) return;
  row.is_locked = true;
  locked_rows_.push_back(&row - write_set_.GetRows().data());
}

void SessionTransaction::TakePrefetchedHint(WriteSet::Row& row) {
  if (!prefetcher_.IsResolved()) prefetcher_.PrefetchLocks(engine_.row_locks);
  prefetcher_.ResolveKeysAndLoadPages(context_);
  if (!deferred_.IsDeferring()) {
    // With one lock to take, there is no chain of waits to avoid.
    if (const auto hashes = prefetcher_.TakeLockHashes(); hashes.size() > 1 && locked_rows_.empty()) {
      reservation_.WaitUntilFree(hashes, {context_.deadline, lock_timeout_}, [this] { prefetcher_.PrefetchLeaves(); });
    }
  }
  if (row.hint.frame == nullptr) row.hint = prefetcher_.TakeHint(row.tree, row.key, row.hash);
  if (row.hint.frame == nullptr) TakeNeighborHint(row);
}

void SessionTransaction::TakeNeighborHint(WriteSet::Row& row) {
  // The entries of a row's indexes come between it and the next row.
  constexpr ptrdiff_t kMaxDistance = 8;
  const ptrdiff_t max_distance = std::min(kMaxDistance, &row - write_set_.GetRows().data());
  for (ptrdiff_t distance = 1; distance <= max_distance; ++distance) {
    const WriteSet::Row& previous = *(&row - distance);
    if (previous.tree == row.tree) return FindNextCell(engine_.pool, context_.loop, previous.hint, row.key, row.hint);
  }
}

bool SessionTransaction::MayBeCommitted(WriteSet::Row& row) {
  TakePrefetchedHint(row);
  if (row.hint.position.is_match) return true;
  const SharedLatch leaf = LatchNodeShared(engine_.pool, context_, GetLatestRoot(row.tree), row.key);
  row.hint.SetLeaf(leaf, SearchCells(leaf.GetPage(), row.key));
  // A present row is observed once it is locked.
  if (!row.hint.position.is_match) RecordObservation(leaf.GetFrame().commit_lsn.load(std::memory_order_relaxed));
  return row.hint.position.is_match;
}

SharedLatch SessionTransaction::LockRowAndLatchLeaf(WriteSet::Row& row) {
  TakePrefetchedHint(row);
  SharedLatch hinted_leaf = LockAndLatchByHint(row);
  SharedLatch leaf = hinted_leaf ? std::move(hinted_leaf) : LockAndLatchByDescent(row);
  row.hint.SetLeaf(leaf, row.hint.FindPosition(leaf.GetFrame(), row.key));
  ObserveEarlierHolders(row, leaf.GetFrame().commit_lsn.load(std::memory_order_relaxed));
  return leaf;
}

bool SessionTransaction::TryLockAbsentRow(WriteSet::Row& row) {
  TakePrefetchedHint(row);
  if (!row.hint.IsValid() || row.hint.position.is_match) return false;
  LockRow(row);
  // The lock's previous holder latched the leaf for its commit before it released the lock.
  const Lsn leaf_lsn = row.hint.frame->commit_lsn.load(std::memory_order_acquire);
  if (row.hint.frame->GetLatchVersion() != row.hint.latch_version) return false;
  ObserveEarlierHolders(row, leaf_lsn);
  return true;
}

void SessionTransaction::ObserveEarlierHolders(const WriteSet::Row& row, Lsn leaf_lsn) {
  RecordObservation(std::max(GetLastChangeBound(row, leaf_lsn), engine_.row_locks.GetRecordedCommit(row.hash)));
}

Lsn SessionTransaction::GetLastChangeBound(const WriteSet::Row& row, Lsn leaf_lsn) const {
  // This covers an absence too: a leaf gets a record whenever it takes over the keys of another.
  if (!row.is_locked || leaf_lsn <= observed_lsn_ || row.tree <= kCatalogTree) return leaf_lsn;
  return std::min(leaf_lsn, std::max({engine_.row_locks.GetLastChangeBound(row.tree, row.hash),
                                      engine_.tree_locks.GetReleasedLsn(row.tree), engine_.snapshots.GetSchemaLsn()}));
}

SharedLatch SessionTransaction::LockAndLatchByHint(WriteSet::Row& row) {
  if (!row.hint.IsValid()) return {};
  LockRow(row);
  SharedLatch leaf = engine_.pool.TryLatchShared(*row.hint.frame, row.hint.frame->GetPageId(), context_.loop);
  if (!row.hint.IsValid()) leaf.Release();
  return leaf;
}

// Descending first overlaps the cache misses of the lock and the leaf, and keeps the descent out of the lock's hold.
SharedLatch SessionTransaction::LockAndLatchByDescent(WriteSet::Row& row) {
  const PageId root = GetLatestRoot(row.tree);
  const NodeSearch search = SearchNode(engine_.pool, context_.loop, root, row.key, 0);
  if (search.outcome == NodeSearch::Outcome::kMissing) LoadMissingNode(engine_.pool, context_, search, row.key);
  LockRow(row);
  return LatchNodeShared(engine_.pool, context_, root, row.key, 0, search);
}

bool SessionTransaction::MayHaveChangedSince(const WriteSet::Row& row, Lsn snapshot) const {
  // A tree is loaded before the commit that creates it, so the pages of a new tree can be older than the snapshot.
  return std::max(row.hint.page_lsn, engine_.snapshots.GetSchemaLsn()) > snapshot &&
         FindCreatedTree(row.tree) == nullptr;
}

bool SessionTransaction::WasDeletedSince(const WriteSet::Row& row, const Snapshot& snapshot) {
  using enum StampResetLog::Occurrence;
  const Lsn lsn = snapshot.GetLsn();
  if (row.hint.page_lsn <= lsn || FindCreatedTree(row.tree) != nullptr) return false;
  if (!engine_.stamp_resets.MayHaveErasureAfter(row.hash, lsn)) return !row.hint.position.is_match;
  const StampResetLog::History history = engine_.stamp_resets.FindResetsAfter(row.tree, row.key, lsn);
  if (history.key_change == kCertain) {
    throw Error(sql_state::kSerializationFailure, "could not serialize access due to a concurrent primary key change");
  }
  const bool is_erased = history.deletion == kCertain || !row.hint.position.is_match;
  if (history.key_change == kNone && (is_erased || history.deletion == kNone)) return is_erased;
  throw Error(sql_state::kSerializationFailure,
              "could not serialize access: more rows were deleted during the statement than the writer can track");
}

void SessionTransaction::CheckUnchangedSinceSnapshot(const WriteSet::Row& row, std::string_view latest_cell) {
  bool is_unchanged = latest_cell.empty();
  if (const std::optional<TreeVersion> version = FindTreeVersion(row.tree, transaction_snapshot_)) {
    const PageView leaf = reader_.ReadLeaf(version->root, row.key, version->lsn);
    const CellPosition position = SearchCells(leaf.page, row.key);
    if (position.is_match) {
      is_unchanged = GetCell(leaf.page, position.index) == latest_cell &&
                     engine_.stamp_resets.FindResetsAfter(row.tree, row.key, version->lsn) == StampResetLog::History();
    }
  }
  if (!is_unchanged) {
    throw Error(sql_state::kSerializationFailure, "could not serialize access due to concurrent {}",
                latest_cell.empty() ? "delete" : "update");
  }
}

}  // namespace hexad::engine
