// The part of SessionTransaction that commits, and rolls back wholly or to a savepoint.
#include <algorithm>
#include <ranges>

#include "engine/error.h"
#include "engine/transaction/session_transaction.h"

namespace hexad::engine {
namespace {

constexpr size_t kMaxRetainedBytes = size_t{16} << 10;
constexpr size_t kLockPrefetchDistance = 8;
// With this many locks, most of them are outside their shard's cache line.
constexpr size_t kBulkLockCount = 32768;

bool Contains(const std::vector<TreeId>& trees, TreeId tree) { return std::ranges::find(trees, tree) != trees.end(); }

}  // namespace

size_t SessionTransaction::CreateSavepoint() {
  savepoints_.push_back(GetPosition());
  return savepoints_.size() - 1;
}

void SessionTransaction::RollbackToSavepoint(size_t savepoint) {
  HEXAD_CHECK(savepoint < savepoints_.size());
  savepoints_.resize(savepoint + 1);
  RollbackToPosition(savepoints_.back());
}

void SessionTransaction::RollbackToPosition(const Savepoint& position) {
  RecordObservationsInRowLocks(position.locked_row_count);
  ReleaseAfter(position);
  prewriter_.Truncate(position.writes.write_count);
  write_set_.Truncate(position.writes);
}

void SessionTransaction::ReleaseSavepoint(size_t savepoint) {
  HEXAD_CHECK(savepoint < savepoints_.size());
  savepoints_.resize(savepoint);
}

Lsn SessionTransaction::Commit() {
  Lsn commit_lsn;
  if (write_set_.GetWriteCount() > 0) {
    try {
      commit_lsn = CommitWrites();
    } catch (const Error&) {
      Rollback();
      throw;
    }
    created_trees_.clear();
    prewriter_.Clear(/*is_committed=*/true);
    for (const TreeId tree : dropped_trees_) {
      engine_.replacements.ForgetDroppedTree(tree);
      DiscardTree(tree);
    }
  }
  if (commit_lsn != Lsn()) {
    last_commit_lsn_ = commit_lsn;
    RecordObservation(commit_lsn);
    RecordCommitInUnchangedRowLocks(commit_lsn);
    // A write quorum for this commit proves that the earlier reads were made by the writer.
    needs_leadership_ = false;
    EndTransaction();
  } else {
    Rollback();
  }
  return commit_lsn;
}

void SessionTransaction::Rollback() {
  RecordObservationsInRowLocks(0);
  EndTransaction();
}

void SessionTransaction::EndTransaction() {
  reservation_.Release();
  ReleaseAfter({});
  statement_snapshot_.Release();
  transaction_snapshot_.Release();
  if (retained_snapshot_.IsHeld()) ReleaseRetainedSnapshot();
  empty_trees_.clear();
  reader_.DiscardOldVersions();
  prewriter_.Clear(/*is_committed=*/false);
  write_set_.Clear();
  deferred_.Clear();
  ClearAndShrink(locked_rows_, kMaxRetainedBytes);
  ClearAndShrink(savepoints_, kMaxRetainedBytes);
  ClearAndShrink(tree_writes_, kMaxRetainedBytes);
  // A session that has moved since its last transaction rolls back when it ends.
  if (event_loop_ != EventLoop::GetCurrent()) return;
  prefetcher_.EndTransaction(context_.loop);
  loan_.ReturnBuffers(context_.loop, *this);
}

SessionTransaction::Savepoint SessionTransaction::GetPosition() const {
  return {write_set_.GetPosition(),
          locked_rows_.size(),
          owner_.shared_trees.size(),
          exclusive_trees_.size(),
          created_trees_.size(),
          dropped_trees_.size(),
          advisory_locks_.GetTransactionLockCount()};
}

Lsn SessionTransaction::CommitWrites() {
  // The last statement's deadline does not apply to the commit.
  context_.deadline = kNoDeadline;
  for (const TreeId tree : dropped_trees_) prewriter_.DiscardRun(tree);
  const bool is_schema_change = ListTreeWrites();
  if (prewriter_.PrewriteRemainder(tree_writes_)) ListTreeWrites();
  const auto mark_schema_change = [&](AtomicWrite& write) {
    if (is_schema_change) write.MarkSchemaChange();
  };
  for (;; ListTreeWrites()) {
    try {
      return engine_.writer.CommitWrites(context_, tree_writes_, mark_schema_change);
    } catch (const GraftConflict& conflict) {
      prewriter_.DiscardRun(conflict.tree);
    }
  }
}

bool SessionTransaction::ListTreeWrites() {
  bool is_schema_change = false;
  tree_writes_.clear();
  tree_writes_.reserve(write_set_.GetRows().size());
  prewriter_.AddGrafts(tree_writes_);
  for (const WriteSet::Row& row : write_set_.GetRows()) {
    const WriteSet::Write* const write = write_set_.FindWrite(row);
    if (write == nullptr || Contains(dropped_trees_, row.tree)) continue;
    if (!row.is_locked && !IsTreeOwned(row.tree)) engine_.row_locks.RecordUnlockedWrite(row.tree);
    if (prewriter_.IsGrafted(row)) continue;
    is_schema_change |= row.tree <= kCatalogTree;
    const bool is_same_tree = !tree_writes_.empty() && tree_writes_.back().tree == row.tree;
    const PageId root = is_same_tree ? tree_writes_.back().root : GetLatestRoot(row.tree);
    tree_writes_.emplace_back(row.tree, root, row.key, write->value, write->is_erase, row.hint, nullptr,
                              write->first_erasure);
  }
  return is_schema_change;
}

void SessionTransaction::RecordCommitInUnchangedRowLocks(Lsn commit_lsn) {
  for (const uint32_t row_index : locked_rows_) {
    const WriteSet::Row& row = write_set_.GetRows()[row_index];
    const WriteSet::Write* const write = write_set_.FindWrite(row);
    if (write == nullptr || (write->is_erase && !row.hint.position.is_match)) {
      engine_.row_locks.RecordCommit(row.hash, commit_lsn);
    }
  }
}

void SessionTransaction::RecordObservationsInRowLocks(size_t first_index) {
  if (first_index == locked_rows_.size() || observed_lsn_ <= engine_.snapshots.GetVisibleLsn()) return;
  for (const uint32_t row_index : std::span(locked_rows_).subspan(first_index)) {
    engine_.row_locks.RecordCommit(write_set_.GetRows()[row_index].hash, observed_lsn_);
  }
}

void SessionTransaction::ReleaseAfter(const Savepoint& savepoint) {
  RowLocks::Releaser releaser(engine_.row_locks, owner_, last_commit_lsn_);
  // Oldest first, since those have had the longest time to collect waiters.
  const std::span<WriteSet::Row> rows = write_set_.GetRows();
  for (size_t index = savepoint.locked_row_count; index < locked_rows_.size(); ++index) {
    if (locked_rows_.size() >= kBulkLockCount && index % RowLocks::kBatchHashCount == 0) {
      RowLocks::HashBatch hashes;
      for (const uint32_t row : locked_rows_ | std::views::drop(index) | std::views::take(RowLocks::kBatchHashCount)) {
        hashes.push_back(rows[row].hash);
      }
      engine_.row_locks.PrefetchHolders(hashes);
    }
    if (index + kLockPrefetchDistance < locked_rows_.size()) {
      engine_.row_locks.PrefetchLock(rows[locked_rows_[index + kLockPrefetchDistance]].hash);
    }
    WriteSet::Row& row = rows[locked_rows_[index]];
    releaser.ReleaseLock(row.hash);
    row.is_locked = false;
  }
  locked_rows_.resize(savepoint.locked_row_count);
  for (; exclusive_trees_.size() > savepoint.exclusive_tree_count; exclusive_trees_.pop_back()) {
    engine_.tree_locks.ReleaseExclusive(owner_, exclusive_trees_.back(), observed_lsn_,
                                        engine_.snapshots.GetVisibleLsn());
  }
  while (owner_.shared_trees.size() > savepoint.shared_tree_count) engine_.tree_locks.ReleaseLastShared(owner_);
  for (; created_trees_.size() > savepoint.created_tree_count; created_trees_.pop_back()) {
    engine_.replacements.CancelReplacement(created_trees_.back().tree);
    DiscardTree(created_trees_.back().tree);
  }
  dropped_trees_.resize(savepoint.dropped_tree_count);
  while (advisory_locks_.GetTransactionLockCount() > savepoint.advisory_lock_count) {
    advisory_locks_.ReleaseLastTransactionLock(observed_lsn_);
  }
}

void SessionTransaction::DiscardTree(TreeId tree) {
  engine_.counters.RemoveCounter(tree);
  engine_.maintenance.AddDroppedTree(tree);
}

}  // namespace hexad::engine
