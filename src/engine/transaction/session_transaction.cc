#include "engine/transaction/session_transaction.h"

#include <algorithm>
#include <ranges>

#include "engine/bulk/entry_sorter.h"
#include "engine/error.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::engine {
namespace {

constexpr size_t kMaxRetainedBytes = size_t{16} << 10;
constexpr size_t kLockPrefetchDistance = 8;
// With this many locks, most of them are outside their shard's cache line.
constexpr size_t kBulkLockCount = 32768;

bool Contains(const std::vector<TreeId>& trees, TreeId tree) { return std::ranges::find(trees, tree) != trees.end(); }

bool Covers(const std::vector<TreeLock>& held_locks, TreeLock lock) {
  return std::ranges::any_of(held_locks,
                             [lock](TreeLock held) { return held.tree == lock.tree && held.mode >= lock.mode; });
}

bool ReadOwnWrite(const WriteSet::Write& write, std::string& value) {
  if (!write.is_erase) value = write.value;
  return !write.is_erase;
}

void CheckValueSize(std::string_view value) {
  if (value.size() > kMaxValueBytes) {
    throw Error(sql_state::kProgramLimitExceeded, "row size {} exceeds the maximum of {} bytes", value.size(),
                kMaxValueBytes);
  }
}

}  // namespace

SessionTransaction::SessionTransaction(Components& engine, SessionId session)
    : engine_(engine),
      owner_(session),
      reader_(engine.pool, context_),
      prefetcher_(engine.pool, engine.snapshots),
      reservation_(engine.row_locks, owner_),
      transaction_snapshot_(engine.snapshots),
      write_set_(std::min(engine.options.max_transaction_bytes, engine.options.cache_bytes / 2),
                 engine.write_set_quota),
      deferred_(write_set_),
      statement_snapshot_(engine.snapshots) {
  engine_.tree_locks.AddOwner(owner_);
}

SessionTransaction::~SessionTransaction() {
  Rollback();
  engine_.tree_locks.RemoveOwner(owner_);
}

void SessionTransaction::Begin() {
  const Role role = engine_.role;
  if (role != Role::kWriter && role != Role::kReplica) {
    throw Error(sql_state::kCannotConnectNow, "{}",
                role == Role::kStarting ? "the database system is starting up" : "this server is no longer the writer");
  }
  is_writer_ = role == Role::kWriter;
  if (std::exchange(event_loop_, EventLoop::GetCurrent()) != EventLoop::GetCurrent()) {
    context_.loop = engine_.loops.GetCurrentIndex();
  }
  pacer_.BeginTransaction(engine_.row_locks.BeginTransaction(owner_, context_.loop));
  BeginStatement(Isolation::kReadCommitted, kNoDeadline, {});
}

void SessionTransaction::BeginStatement(Isolation isolation, TimePoint deadline, Duration lock_timeout) {
  isolation_ = isolation;
  lock_timeout_ = lock_timeout;
  statement_snapshot_.Release();
  if (isolation == Isolation::kRepeatableRead) GetStatementSnapshot();
  ResumeStatement(deadline);
  pacer_.CountStatement();
}

void SessionTransaction::ResumeStatement(TimePoint deadline) {
  context_.deadline = deadline;
  owner_.is_interrupted.store(false, std::memory_order_relaxed);
  pacer_.ResumeStatement();
}

void SessionTransaction::CheckWriteAvailability() {
  if (is_writer_) ThrowIfRefused(engine_.volume.CheckWriteAvailability());
}

void SessionTransaction::AnnounceKey(TreeId tree, std::string_view key, bool will_lock) {
  // The session's loop is known from its first transaction on.
  if (event_loop_ != EventLoop::GetCurrent()) return;
  const std::optional<PageId> root = engine_.directory.FindCachedRoot(context_.loop, tree);
  if (!root || key.size() > kMaxKeyBytes) return;
  const uint64_t hash = HashKey(tree, key);
  if (is_writer_) engine_.row_locks.PrefetchLock(hash);
  prefetcher_.AddKey(context_.loop, tree, *root, key, hash, will_lock);
}

void SessionTransaction::PrefetchLocks(TreeId tree, std::span<const std::string> keys) {
  RowLocks::HashBatch hashes;
  for (const std::string& key : keys) hashes.push_back(HashKey(tree, key));
  engine_.row_locks.PrefetchHolders(hashes);
}

double SessionTransaction::EstimateRangeFraction(TreeId tree, const KeyRange& range) {
  const std::optional<TreeVersion> version = FindTreeVersion(tree, GetStatementSnapshot());
  return version ? reader_.EstimateRangeFraction(version->root, range, version->lsn) : 0;
}

bool SessionTransaction::ExistsAtSnapshot(TreeId tree) {
  return FindTreeVersion(tree, GetStatementSnapshot()).has_value();
}

bool SessionTransaction::Get(TreeId tree, std::string_view key, std::string& value) {
  prefetcher_.ResolveKeys(context_.loop);
  const Snapshot& snapshot = GetStatementSnapshot();
  const uint64_t hash = HashKey(tree, key);
  if (write_set_.GetWriteCount() > 0) {
    if (const WriteSet::Row* const row = write_set_.FindRow(tree, key, hash)) {
      if (const WriteSet::Write* const write = write_set_.FindWrite(*row)) return ReadOwnWrite(*write, value);
    }
  }
  const std::optional<TreeVersion> version = FindTreeVersion(tree, snapshot);
  return version && reader_.ReadEntry(version->root, key, version->lsn, value, prefetcher_.TakeHint(tree, key, hash));
}

std::unique_ptr<Cursor> SessionTransaction::Scan(TreeId tree, KeyRange range, bool is_reverse) {
  return OpenCursor(GetStatementSnapshot(), tree, std::move(range), is_reverse);
}

bool SessionTransaction::LockAndGet(TreeId tree, std::string_view key, std::string& value) {
  return LockAndGetRow(AddRowToLock(tree, key), value);
}

bool SessionTransaction::LockAndGetIfPresent(TreeId tree, std::string_view key, std::string& value) {
  WriteSet::Row& row = AddRowToLock(tree, key);
  return (write_set_.FindWrite(row) != nullptr || MayBeCommitted(row)) && LockAndGetRow(row, value);
}

void SessionTransaction::LockKey(TreeId tree, std::string_view key) { LockRow(AddRowToLock(tree, key)); }

bool SessionTransaction::LockAndGetRow(WriteSet::Row& row, std::string& value) {
  if (const WriteSet::Write* const write = write_set_.FindWrite(row)) {
    LockRow(row);
    return ReadOwnWrite(*write, value);
  }

  SharedLatch leaf = LockRowAndLatchLeaf(row);
  if (deferred_.IsDeferring()) deferred_.RecordRead(row, leaf);
  const bool is_present = row.hint.position.is_match;
  const std::string_view cell = is_present ? GetCell(leaf.GetPage(), row.hint.position.index) : "";
  const LeafEntry entry = is_present ? ParseLeafCell(cell) : LeafEntry();
  if (is_present) value = entry.value;
  if (isolation_ == Isolation::kRepeatableRead && row.hint.page_lsn > transaction_snapshot_.GetLsn() &&
      FindCreatedTree(row.tree) == nullptr) {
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
    const SharedLatch leaf = LockRowAndLatchLeaf(row);
    if (deferred_.IsDeferring()) deferred_.RecordRead(row, leaf);
    if (row.hint.position.is_match) return false;
  }
  AddWrite(row, value, false);
  return true;
}

void SessionTransaction::Put(TreeId tree, std::string_view key, std::string_view value) {
  AddWrite(AddRow(tree, key, HashKey(tree, key)), value, false);
}

void SessionTransaction::PutNew(TreeId tree, std::string_view key, std::string_view value) {
  CheckKeyIsWritable(key);
  AddWrite(write_set_.AddNewRow(tree, key, HashKey(tree, key)), value, false);
}

void SessionTransaction::Erase(TreeId tree, std::string_view key) {
  AddWrite(AddRow(tree, key, HashKey(tree, key)), {}, true);
}

bool SessionTransaction::TryDeferStatement() {
  if (!deferred_.CanAddStatement()) return false;
  if (!deferred_.IsDeferring()) deferral_start_ = GetPosition();
  deferred_.AddStatement();
  return true;
}

void SessionTransaction::AcquireDeferredLocks(absl::FunctionRef<void(size_t)> run_statement) {
  deferred_.EndStatement();
  // The announced keys have served the deferred statements.
  prefetcher_.TakeLockHashes();
  // After a wait, most of what there is to repeat, and most cache misses, can still precede the locks.
  const auto prepare_to_commit = [&] {
    prefetcher_.PrefetchLeaves();
    for (const DeferredLocks::Lock& lock : deferred_.GetLocks()) {
      const WriteSet::Row& row = deferred_.GetRow(lock);
      engine_.row_locks.PrefetchLock(row.hash);
      if (const WriteSet::Write* const write = write_set_.FindWrite(row)) PrefetchCell(write->value.begin());
    }
    RefreshDeferredReads(run_statement);
  };
  reservation_.WaitUntilFree(deferred_.ListPresentRowHashes(), {context_.deadline}, prepare_to_commit);

  deferred_.StopDeferring();
  // Later statements' tree locks are already held, so a cycle through this wait may be no deadlock in statement order.
  const LockWaitLimits limits{context_.deadline, engine_.options.deadlock_timeout, /*is_speculative=*/true};
  for (const DeferredLocks::Lock& lock : deferred_.GetLocks()) {
    WriteSet::Row& row = deferred_.GetRow(lock);
    AcquireRowLock(row, limits);
    RecordObservation(engine_.row_locks.GetRecordedCommit(row.hash));
  }
  RefreshDeferredReads(run_statement);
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
  ReleaseAfter(deferral_start_);
  prewriter_.Truncate(deferral_start_.writes.write_count);
  write_set_.Truncate(deferral_start_.writes);
}

void SessionTransaction::LockTree(TreeId tree, TreeLockMode mode) {
  const TreeLock lock{tree, mode};
  if (!is_writer_ || Covers(owner_.shared_trees, lock) || Covers(exclusive_trees_, lock)) return;
  const LockWaitLimits limits{context_.deadline, lock_timeout_};
  if (mode <= TreeLockMode::kShared) return engine_.tree_locks.AcquireShared(owner_, lock, limits);
  engine_.tree_locks.AcquireExclusive(owner_, lock, limits);
  exclusive_trees_.push_back(lock);
  RecordObservation(engine_.snapshots.GetLastCommitLsn());
  statement_snapshot_.Release();
}

TreeId SessionTransaction::CreateTree() {
  CheckWritable();
  const TreeLocation location = created_trees_.emplace_back(engine_.directory.CreateTree(context_.loop));
  Erase(kDirectoryTree, EncodeDirectoryKey(TreeState::kDropped, location.tree));
  Put(kDirectoryTree, EncodeDirectoryKey(TreeState::kLive, location.tree), EncodePageId(location.root));
  return location.tree;
}

void SessionTransaction::DropTree(TreeId tree) {
  CheckWritable();
  HEXAD_CHECK(tree > kCatalogTree, "tree {} cannot be dropped", tree);
  if (FindCreatedTree(tree) == nullptr) LockTree(tree, TreeLockMode::kExclusive);
  const PageId root = GetLatestRoot(tree);
  Erase(kDirectoryTree, EncodeDirectoryKey(TreeState::kLive, tree));
  Put(kDirectoryTree, EncodeDirectoryKey(TreeState::kDropped, tree), EncodePageId(root));
  dropped_trees_.push_back(tree);
}

std::optional<std::string> SessionTransaction::LoadTree(TreeId tree, Cursor& source) {
  const TreeLocation* const location = FindCreatedTree(tree);
  HEXAD_CHECK(location != nullptr, "tree {} was not created by this transaction", tree);
  EntrySorter sorter(write_set_.GetMaxBytes(), engine_.write_set_quota);
  std::string_view key;
  std::string_view value;
  while (source.ReadNext(key, value)) {
    CheckKeyIsWritable(key);
    CheckValueSize(value);
    sorter.AddEntry(key, value);
  }
  sorter.StartMerge();
  TreeLoader loader(engine_, context_, *location);
  for (std::optional<std::string_view> previous_key; sorter.ReadNext(key, value); previous_key = key) {
    if (key == previous_key) return std::string(value);
    CheckForInterrupt();
    loader.AddEntry(key, value);
  }
  loader.Flush();
  return std::nullopt;
}

// A version is a log position, and stands for the catalog as of that position.
uint64_t SessionTransaction::GetCatalogVersion() {
  if (!is_writer_) {
    const Lsn snapshot_lsn = GetStatementSnapshot().GetLsn();
    return std::min(snapshot_lsn, engine_.snapshots.GetSchemaLsn()).GetValue();
  }
  const Lsn schema_lsn = engine_.snapshots.GetSchemaLsn();
  RecordObservation(schema_lsn);
  return schema_lsn.GetValue();
}

std::unique_ptr<Cursor> SessionTransaction::ScanCatalog() {
  if (!is_writer_) return Scan(kCatalogTree, {}, false);
  Snapshot snapshot(engine_.snapshots);
  AcquireSnapshot(snapshot);
  return OpenCursor(snapshot, kCatalogTree, {}, false);
}

uint64_t SessionTransaction::GenerateUniqueId() {
  CheckWritable();
  return engine_.directory.GenerateUniqueId(context_.loop);
}

size_t SessionTransaction::CreateSavepoint() {
  savepoints_.push_back(GetPosition());
  return savepoints_.size() - 1;
}

void SessionTransaction::RollbackToSavepoint(size_t savepoint) {
  HEXAD_CHECK(savepoint < savepoints_.size());
  savepoints_.resize(savepoint + 1);
  ReleaseAfter(savepoints_.back());
  prewriter_.Truncate(savepoints_.back().writes.write_count);
  write_set_.Truncate(savepoints_.back().writes);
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
    for (const TreeId tree : dropped_trees_) engine_.maintenance.AddDroppedTree(tree);
  }
  if (commit_lsn != Lsn()) {
    last_commit_lsn_ = commit_lsn;
    RecordObservation(commit_lsn);
    RecordCommitInUnchangedRowLocks(commit_lsn);
    // A write quorum for this commit proves that the earlier reads were made by the writer.
    needs_leadership_ = false;
  }
  Rollback();
  return commit_lsn;
}

void SessionTransaction::Rollback() {
  reservation_.Release();
  ReleaseAfter({});
  statement_snapshot_.Release();
  transaction_snapshot_.Release();
  reader_.DiscardOldVersions();
  prewriter_.Clear(/*is_committed=*/false);
  write_set_.Clear();
  deferred_.Clear();
  ClearAndShrink(locked_rows_, kMaxRetainedBytes);
  ClearAndShrink(savepoints_, kMaxRetainedBytes);
  ClearAndShrink(tree_writes_, kMaxRetainedBytes);
}

// A lease that is valid now was valid at every earlier read, so one check covers them all.
OutputBarrier SessionTransaction::TakeOutputBarrier() {
  if (needs_leadership_ && engine_.volume.HasLease()) needs_leadership_ = false;
  return GetObservations();
}

Lsn SessionTransaction::GetObservedCatalogLsn() const {
  return std::min(observed_lsn_, engine_.snapshots.GetSchemaLsn());
}

void SessionTransaction::DiscardObservations(const OutputBarrier& retained) {
  observed_lsn_ = std::max(retained.lsn, last_commit_lsn_);
  needs_leadership_ &= retained.needs_leadership;
}

void SessionTransaction::CheckForInterrupt() {
  if (owner_.is_interrupted.load(std::memory_order_relaxed)) ThrowInterruption();
  pacer_.CountStep(context_.deadline);
}

void SessionTransaction::Interrupt() {
  owner_.is_interrupted = true;
  owner_.wakeup.Notify();
}

SessionTransaction::Savepoint SessionTransaction::GetPosition() const {
  return {write_set_.GetPosition(), locked_rows_.size(),   owner_.shared_trees.size(),
          exclusive_trees_.size(),  created_trees_.size(), dropped_trees_.size()};
}

void SessionTransaction::RecordObservation(Lsn lsn) {
  observed_lsn_ = std::max(observed_lsn_, lsn);
  needs_leadership_ |= is_writer_;
}

void SessionTransaction::AcquireSnapshot(Snapshot& snapshot) {
  snapshot.Acquire(context_.loop, is_writer_ ? std::max(observed_lsn_, engine_.snapshots.GetSchemaLsn()) : Lsn());
  RecordObservation(snapshot.GetLsn());
}

const Snapshot& SessionTransaction::GetStatementSnapshot() {
  Snapshot& snapshot = isolation_ == Isolation::kRepeatableRead ? transaction_snapshot_ : statement_snapshot_;
  if (!snapshot.IsHeld()) AcquireSnapshot(snapshot);
  return snapshot;
}

std::unique_ptr<Cursor> SessionTransaction::OpenCursor(const Snapshot& snapshot, TreeId tree, KeyRange range,
                                                       bool is_reverse) {
  const TransactionCursor::Source source{*this, write_set_, reader_, engine_.snapshots,
                                         is_writer_ ? &engine_.maintenance : nullptr};
  return std::make_unique<TransactionCursor>(source, snapshot, tree, FindTreeVersion(tree, snapshot), std::move(range),
                                             is_reverse);
}

const TreeLocation* SessionTransaction::FindCreatedTree(TreeId tree) const {
  const auto location = std::ranges::find(created_trees_, tree, &TreeLocation::tree);
  return location == created_trees_.end() ? nullptr : &*location;
}

std::optional<TreeVersion> SessionTransaction::FindTreeVersion(TreeId tree, const Snapshot& snapshot) {
  if (const TreeLocation* const location = FindCreatedTree(tree)) return TreeVersion{location->root, kCurrentVersion};
  const std::optional<PageId> root = engine_.directory.FindRoot(reader_, tree, snapshot.GetLsn());
  return root ? std::optional(TreeVersion{*root, snapshot.GetLsn()}) : std::nullopt;
}

PageId SessionTransaction::GetLatestRoot(TreeId tree) {
  if (const TreeLocation* const location = FindCreatedTree(tree)) return location->root;
  if (const std::optional<PageId> root = engine_.directory.FindLatestRoot(reader_, tree)) return *root;
  RecordObservation(engine_.snapshots.GetSchemaLsn());
  throw Error(sql_state::kUndefinedTable, "tree {} does not exist", tree);
}

void SessionTransaction::CheckWritable() const {
  if (!is_writer_) throw Error(sql_state::kReadOnlySqlTransaction, "cannot write or lock rows on a read replica");
}

void SessionTransaction::CheckKeyIsWritable(std::string_view key) const {
  CheckWritable();
  if (key.size() > kMaxKeyBytes) {
    throw Error(sql_state::kProgramLimitExceeded, "key size {} exceeds the maximum of {} bytes", key.size(),
                kMaxKeyBytes);
  }
}

WriteSet::Row& SessionTransaction::AddRow(TreeId tree, std::string_view key, uint64_t hash) {
  CheckKeyIsWritable(key);
  return write_set_.FindOrAddRow(tree, key, hash);
}

WriteSet::Row& SessionTransaction::AddRowToLock(TreeId tree, std::string_view key) {
  const uint64_t hash = HashKey(tree, key);
  engine_.row_locks.PrefetchLock(hash);
  const size_t row_count = write_set_.GetRows().size();
  WriteSet::Row& row = AddRow(tree, key, hash);
  if (deferred_.IsDeferring() && write_set_.GetRows().size() == row_count && !deferred_.MayLockAgain(row)) {
    throw Error(sql_state::kSerializationFailure, "deferred statements lock a key twice");
  }
  return row;
}

void SessionTransaction::LockRow(WriteSet::Row& row) {
  if (deferred_.IsDeferring() || row.is_locked) return;
  if (Covers(exclusive_trees_, {row.tree, TreeLockMode::kWriteExclusive}) || FindCreatedTree(row.tree) != nullptr)
    return;
  AcquireRowLock(row, {context_.deadline, lock_timeout_});
}

void SessionTransaction::AcquireRowLock(WriteSet::Row& row, const LockWaitLimits& limits) {
  const auto prepare_to_run = [this] { prefetcher_.PrefetchLeaves(); };
  if (reservation_.AcquireLock(row.hash, limits, prepare_to_run) == RowLocks::Acquisition::kAlreadyHeld) return;
  row.is_locked = true;
  locked_rows_.push_back(&row - write_set_.GetRows().data());
}

void SessionTransaction::AddWrite(WriteSet::Row& row, std::string_view value, bool is_erase) {
  CheckValueSize(value);
  write_set_.AddWrite(row, value, is_erase);
  if (prewriter_.IsDue()) [[unlikely]] {
    prewriter_.PrewriteRuns([this](TreeId tree) { return GetLatestRoot(tree); });
  }
}

void SessionTransaction::TakePrefetchedHint(WriteSet::Row& row) {
  prefetcher_.ResolveKeysAndLoadPages(context_);
  if (!deferred_.IsDeferring()) {
    // With one lock to take, there is no chain of waits to avoid.
    if (const auto hashes = prefetcher_.TakeLockHashes(); hashes.size() > 1 && locked_rows_.empty()) {
      reservation_.WaitUntilFree(hashes, {context_.deadline, lock_timeout_}, [this] { prefetcher_.PrefetchLeaves(); });
    }
  }
  if (row.hint.frame == nullptr) row.hint = prefetcher_.TakeHint(row.tree, row.key, row.hash);
}

bool SessionTransaction::MayBeCommitted(WriteSet::Row& row) {
  TakePrefetchedHint(row);
  if (row.hint.position.is_match) return true;
  const SharedLatch leaf = LatchNodeShared(engine_.pool, context_, GetLatestRoot(row.tree), row.key);
  row.hint = LeafHint(leaf, SearchCells(leaf.GetPage(), row.key));
  RecordObservation(leaf.GetFrame().commit_lsn.load(std::memory_order_relaxed));
  return row.hint.position.is_match;
}

SharedLatch SessionTransaction::LockRowAndLatchLeaf(WriteSet::Row& row) {
  TakePrefetchedHint(row);
  SharedLatch hinted_leaf = LockAndLatchByHint(row);
  SharedLatch leaf = hinted_leaf ? std::move(hinted_leaf) : LockAndLatchByDescent(row);
  row.hint = LeafHint(leaf, row.hint.FindPosition(leaf.GetFrame(), row.key));
  // This covers an absence too: a leaf gets a record whenever it takes over the keys of another.
  RecordObservation(leaf.GetFrame().commit_lsn.load(std::memory_order_relaxed));
  RecordObservation(engine_.row_locks.GetRecordedCommit(row.hash));
  return leaf;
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
  if (search.outcome == NodeSearch::Outcome::kMissing) engine_.pool.LoadPage(search.page_id, context_);
  LockRow(row);
  return LatchNodeShared(engine_.pool, context_, root, row.key, 0, search);
}

void SessionTransaction::CheckUnchangedSinceSnapshot(const WriteSet::Row& row, std::string_view latest_cell) {
  bool is_unchanged = latest_cell.empty();
  if (const std::optional<TreeVersion> version = FindTreeVersion(row.tree, transaction_snapshot_)) {
    const PageView leaf = reader_.ReadLeaf(version->root, row.key, version->lsn);
    const CellPosition position = SearchCells(leaf.page, row.key);
    if (position.is_match) {
      is_unchanged = GetCell(leaf.page, position.index) == latest_cell &&
                     !engine_.stamp_resets.MayHaveResetAfter(row.hash, transaction_snapshot_.GetLsn());
    }
  }
  if (!is_unchanged) {
    throw Error(sql_state::kSerializationFailure, "could not serialize access due to concurrent {}",
                latest_cell.empty() ? "delete" : "update");
  }
}

Lsn SessionTransaction::CommitWrites() {
  // The last statement's deadline does not apply to the commit.
  context_.deadline = kNoDeadline;
  for (const TreeId tree : dropped_trees_) prewriter_.DiscardRun(tree);
  const bool is_schema_change = ListTreeWrites();
  if (prewriter_.PrewriteRemainder(tree_writes_)) ListTreeWrites();
  for (;; ListTreeWrites()) {
    try {
      return engine_.writer.CommitWrites(context_.loop, tree_writes_, [&](AtomicWrite& write) {
        if (is_schema_change) write.MarkSchemaChange();
      });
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
    if (write == nullptr || Contains(dropped_trees_, row.tree) || prewriter_.IsGrafted(row)) continue;
    is_schema_change |= row.tree <= kCatalogTree;
    const bool is_same_tree = !tree_writes_.empty() && tree_writes_.back().tree == row.tree;
    const PageId root = is_same_tree ? tree_writes_.back().root : GetLatestRoot(row.tree);
    tree_writes_.push_back({row.tree, root, row.key, write->value, write->is_erase, row.hint});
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

void SessionTransaction::ReleaseAfter(const Savepoint& savepoint) {
  RowLocks::Releaser releaser(engine_.row_locks, owner_);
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
    engine_.tree_locks.ReleaseExclusive(owner_, exclusive_trees_.back());
  }
  while (owner_.shared_trees.size() > savepoint.shared_tree_count) engine_.tree_locks.ReleaseLastShared(owner_);
  for (; created_trees_.size() > savepoint.created_tree_count; created_trees_.pop_back()) {
    engine_.maintenance.AddDroppedTree(created_trees_.back().tree);
  }
  dropped_trees_.resize(savepoint.dropped_tree_count);
}

}  // namespace hexad::engine
