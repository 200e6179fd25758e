#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "engine/bulk/prewriter.h"
#include "engine/cache/interruptible_wait.h"
#include "engine/locks/lock_reservation.h"
#include "engine/transaction/components.h"
#include "engine/transaction/deferred_locks.h"
#include "engine/transaction/key_prefetcher.h"
#include "engine/transaction/session_speculative_reader.h"
#include "engine/transaction/transaction_cursor.h"
#include "engine/transaction/write_set.h"
#include "engine/transaction/yield_pacer.h"

namespace hexad::engine {

// The implementation of Transaction. Its session's fiber owns it, and may move to another loop between transactions.
class SessionTransaction final : public Transaction {
 public:
  SessionTransaction(Components& engine, SessionId session);
  ~SessionTransaction() override;

  void Begin() override;
  void BeginStatement(Isolation isolation, TimePoint deadline, Duration lock_timeout) override;
  void ResumeStatement(TimePoint deadline) override;
  void HideLaterWrites() override { visible_write_count_ = write_set_.GetWriteCount(); }
  void AcquireStatementSnapshot() override { GetStatementSnapshot(); }
  std::unique_ptr<ReadView> SaveReadView() override;
  std::unique_ptr<ReadView> ShareReadView() override;
  void RestoreReadView(const ReadView& view) override;
  Lsn ExportSnapshot() override;
  bool ImportSnapshot(Lsn lsn) override;
  Lsn ObserveLastCommit() override;
  void AdvanceSnapshot(Lsn lsn) override;
  bool RetainSnapshot() override;
  bool ReturnToRetainedSnapshot() override;
  void ReleaseRetainedSnapshot() override;
  [[nodiscard]] bool IsWriter() const override { return is_writer_; }
  void CheckWriteAvailability() override;

  bool Prefetch(TreeId tree, std::string_view key) override {
    return AnnounceKey(tree, key, KeyPrefetcher::Use::kRead);
  }
  bool PrefetchForUpdate(TreeId tree, std::string_view key) override {
    return AnnounceKey(tree, key, KeyPrefetcher::Use::kLock);
  }
  SpeculativeReader& GetSpeculativeReader() override { return speculative_reader_; }
  void PrefetchLocks(TreeId tree, std::span<const std::string> keys) override;
  bool IsRangeInOneCachedLeaf(TreeId tree, std::string_view first_key, std::string_view last_key) override;
  bool ExistsAtSnapshot(TreeId tree) override;
  bool IsReadableAtSnapshot(TreeId tree) override;
  [[nodiscard]] bool HasCreatedTree(TreeId tree) const override { return FindCreatedTree(tree) != nullptr; }
  void DeclareEmptyAtSnapshot(TreeId tree) override;
  double EstimateRangeFraction(TreeId tree, const KeyRange& range) override;
  std::vector<KeyRange> DivideRange(TreeId tree, const KeyRange& range) override;
  bool Get(TreeId tree, std::string_view key, std::string& value) override;
  std::unique_ptr<Cursor> Scan(TreeId tree, KeyRange range, bool is_reverse) override;

  bool LockAndGet(TreeId tree, std::string_view key, std::string& value) override;
  bool LockAndGetIfPresent(TreeId tree, std::string_view key, std::string& value) override;
  bool LockAndGetSameEntry(TreeId tree, std::string_view key, std::string& value) override;
  bool TryLockAndGetSameEntry(TreeId tree, std::string_view key, std::string& value) override;
  bool LockAndGetLatest(TreeId tree, std::string_view key, std::string& value) override;
  void LockKey(TreeId tree, std::string_view key) override;
  bool IsLockedByOther(TreeId tree, std::string_view key) override;
  void SetLocksProvisional(bool are_provisional) override;
  bool Insert(TreeId tree, std::string_view key, std::string_view value) override;
  void Put(TreeId tree, std::string_view key, std::string_view value) override;
  void PutNew(TreeId tree, std::string_view key, std::string_view value) override;
  void Erase(TreeId tree, std::string_view key) override;
  void EraseForKeyChange(TreeId tree, std::string_view key) override;
  bool HasWritten(TreeId tree, std::string_view key) override {
    const WriteSet::Row* const row = write_set_.FindRow(tree, key, HashKey(tree, key));
    return row != nullptr && write_set_.FindWrite(*row) != nullptr;
  }
  bool HasHiddenWrite(TreeId tree, std::string_view key) override;

  bool TryDeferStatement() override;
  void AcquireDeferredLocks(absl::FunctionRef<void(size_t)> run_statement) override;
  void UndoDeferredStatements() override;
  [[nodiscard]] bool IsBlockingOthers() const override { return owner_.is_blocking.load(std::memory_order_relaxed); }

  void LockTree(TreeId tree, TreeLockMode mode) override;
  bool TryLockTree(TreeId tree, TreeLockMode mode) override;
  void WaitForWriters(TreeId tree) override;
  void ObserveAllCommits() override;
  void ObserveExclusiveHolders(TreeId tree) override;
  void ObserveHoldersExcludingReads(TreeId tree) override;
  TreeId CreateTree() override;
  void DropBoundedTree(TreeId tree, size_t max_entry_bytes) override;
  void ReplaceTree(TreeId tree, TreeId replacement, size_t max_entry_bytes) override;
  void LoadTree(TreeId tree, Cursor& source, DuplicateHandler handle_duplicate) override;
  [[nodiscard]] bool IsWriteSetHalfFull() const override {
    return write_set_.GetPosition().total_bytes > write_set_.GetMaxBytes() / 2;
  }
  uint64_t GetCatalogVersion() override;
  void ObserveLatestCatalog() override;
  std::unique_ptr<Cursor> ScanCatalog(Lsn& change_lsn) override;
  bool GetCatalogEntry(std::string_view key, std::string& value, Lsn& change_lsn) override;
  void ObserveCatalogChange(Lsn change_lsn) override { RecordObservation(change_lsn); }
  std::optional<uint64_t> FindSnapshotCatalogVersion() override;
  uint64_t GetLatestCatalogVersion() override;
  std::unique_ptr<Cursor> ScanCommittedCatalog(CatalogView view, uint64_t& version) override;
  bool GetCommittedCatalogEntry(CatalogView view, std::string_view key, std::string& value, uint64_t& version) override;
  uint64_t GenerateUniqueId() override;

  void SetCounter(TreeId tree, CounterState state) override;
  std::optional<int64_t> AdvanceCounter(TreeId tree, const CounterRules& rules) override;
  CounterState ReadCounter(TreeId tree) override;

  bool AcquireAdvisoryLock(const AdvisoryLock& lock, bool may_wait) override;
  bool ReleaseAdvisoryLock(const AdvisoryLock& lock) override;
  void ReleaseAdvisoryLocks() override;

  size_t CreateSavepoint() override;
  void RollbackToSavepoint(size_t savepoint) override;
  void ReleaseSavepoint(size_t savepoint) override;
  Lsn Commit() override;
  void Rollback() override;

  OutputBarrier TakeOutputBarrier() override;
  [[nodiscard]] OutputBarrier GetObservations() const override;
  [[nodiscard]] Lsn GetObservedCatalogLsn() const override;
  [[nodiscard]] Lsn GetObservedCounterLsn() const override { return std::min(observed_lsn_, counter_lsn_); }
  void DiscardObservations(const OutputBarrier& retained) override;
  void CheckForInterrupt() override;
  void CheckForInterruptAfterWait() override { ThrowIfCancelled(context_); }
  void Interrupt() override;
  void ClearInterrupt() override { owner_.is_interrupted.store(false, std::memory_order_relaxed); }

 private:
  friend class BufferLoan<TransactionBuffers>;

  struct Savepoint {
    WriteSet::Position writes;
    size_t locked_row_count = 0;
    size_t shared_tree_count = 0;
    size_t exclusive_tree_count = 0;
    size_t created_tree_count = 0;
    size_t dropped_tree_count = 0;
    size_t advisory_lock_count = 0;
  };

  [[nodiscard]] Savepoint GetPosition() const;

  // The session may have moved since its last transaction.
  void UpdateLoop() {
    if (event_loop_ != EventLoop::GetCurrent()) RecordLoop();
  }
  void RecordLoop();
  // Among thousands of sessions, this object has left the processor's cache since its last transaction.
  void PrefetchState() const;
  // Precedes each use of TransactionBuffers that may be the transaction's first. Buffers that were borrowed before the
  // wait for its pages would have left the processor's cache.
  void EnsureBuffersBorrowed() {
    if (!loan_.HasBorrowedBuffers()) BorrowBuffers();
  }
  void BorrowBuffers();
  void SwapBuffers(TransactionBuffers& buffers);
  void ThrowIfInterrupted() const;

  // Raises the output barrier, and the session's later snapshots, to `lsn`.
  void RecordObservation(Lsn lsn);
  void AcquireSnapshot(Snapshot& snapshot);
  // The one of the statement's isolation level, held or not.
  Snapshot& SelectSnapshot() {
    return isolation_ == Isolation::kRepeatableRead ? transaction_snapshot_ : statement_snapshot_;
  }
  const Snapshot& GetStatementSnapshot();
  // Returns the version of the catalog at `snapshot`.
  uint64_t AcquireCatalogSnapshot(CatalogView view, Snapshot& snapshot);
  bool ReadEntry(const Snapshot& snapshot, size_t visible_write_count, TreeId tree, std::string_view key,
                 std::string& value);
  std::unique_ptr<Cursor> OpenCursor(const Snapshot& snapshot, size_t visible_write_count, TreeId tree, KeyRange range,
                                     bool is_reverse);

  [[nodiscard]] const TreeLocation* FindCreatedTree(TreeId tree) const;
  // Absent if the tree does not exist at `snapshot`. A tree that this transaction created is read as it is now.
  std::optional<TreeVersion> FindTreeVersion(TreeId tree, const Snapshot& snapshot);
  // For a tree that `snapshot` lacks: the one that it has replaced, or that has replaced it.
  std::optional<TreeVersion> FindEquivalentVersion(TreeId tree, const Snapshot& snapshot);
  // The same, but throws 40001 if there is none, unless the tree has been declared empty.
  std::optional<TreeVersion> GetSubstituteVersion(TreeId tree, const Snapshot& snapshot);
  // FindTreeVersion, or else GetSubstituteVersion.
  std::optional<TreeVersion> GetReadableVersion(TreeId tree, const Snapshot& snapshot);
  // Throws 42P01 if the tree does not exist.
  PageId GetLatestRoot(TreeId tree);

  Counter& GetCounter(TreeId tree);
  void MarkTreeDropped(TreeId tree, size_t max_entry_bytes);
  // Queues the tree's pages for freeing.
  void DiscardTree(TreeId tree);

  [[nodiscard]] bool NeedsTreeLock(TreeLock lock) const;
  void CheckWritable() const;
  void CheckKeyIsWritable(std::string_view key) const;
  WriteSet::Row& AddRow(TreeId tree, std::string_view key);
  // Adds the row of a key that is about to be locked.
  WriteSet::Row& AddRowToLock(TreeId tree, std::string_view key);
  // The transaction has created `tree` or locked it exclusively, and so takes no row locks in it.
  [[nodiscard]] bool IsTreeOwned(TreeId tree) const;
  // A wait with these limits is no part of a deadlock. It fails with 55P03 instead, after `deadlock_timeout`.
  [[nodiscard]] LockWaitLimits GetSpeculativeWaitLimits() const;
  [[nodiscard]] LockWaitLimits GetWaitLimits() const;
  [[nodiscard]] bool NeedsRowLock(const WriteSet::Row& row) const;
  // Does nothing while locks are deferred.
  void LockRow(WriteSet::Row& row);
  // Returns false instead of waiting.
  bool TryLockRow(WriteSet::Row& row);
  bool LockAndGetSameRow(TreeId tree, std::string_view key, bool may_wait, std::string& value);
  void AcquireRowLock(WriteSet::Row& row, const LockWaitLimits& limits);
  // Whether the transaction may change `row` only if it is as at the transaction's snapshot. Otherwise later statements
  // would see the new version's index entries beside the old version's, and overwrite the new version unchecked.
  [[nodiscard]] bool MustMatchSnapshot(const WriteSet::Row& row) const;
  // For a locked row with a fresh hint: whether CheckUnchangedSinceSnapshot is needed.
  bool MayConflictWithSnapshot(const WriteSet::Row& row);
  bool LockAndGetRow(WriteSet::Row& row, bool checks_snapshot, std::string& value);
  bool AnnounceKey(TreeId tree, std::string_view key, KeyPrefetcher::Use use);
  // Reads again what may have changed since the deferred statements read it.
  void RefreshDeferredReads(absl::FunctionRef<void(size_t)> run_statement);
  // May suspend, before the transaction's first row lock.
  void TakePrefetchedHint(WriteSet::Row& row);
  // Saves the descents of a statement that locks the rows of a scan.
  void TakeNeighborHint(WriteSet::Row& row);
  // Takes no lock, and sets the row's hint. Only false is certain: the row is absent from the latest committed state.
  bool MayBeCommitted(WriteSet::Row& row);
  // Locks the row, latches its leaf in the latest committed state, and sets its hint.
  SharedLatch LockRowAndLatchLeaf(WriteSet::Row& row);
  // At least the last commit that changed `row`, whose leaf was last changed by the commit `leaf_lsn`.
  [[nodiscard]] Lsn GetLastChangeBound(const WriteSet::Row& row, Lsn leaf_lsn) const;
  // Returns true, having locked the row, if its leaf is unchanged since its hint showed it absent. Takes no latch.
  bool TryLockAbsentRow(WriteSet::Row& row);
  // For a row that has just been locked. `leaf_lsn` is the last commit that has changed its leaf.
  void ObserveEarlierHolders(const WriteSet::Row& row, Lsn leaf_lsn);
  // Both lock the row. The first returns no latch if the row's hint fails.
  SharedLatch LockAndLatchByHint(WriteSet::Row& row);
  SharedLatch LockAndLatchByDescent(WriteSet::Row& row);
  void AddWrite(WriteSet::Row& row, std::string_view value, Erasure erasure);
  // For a locked row with a fresh hint. Only false is certain. Never suspends.
  [[nodiscard]] bool MayHaveChangedSince(const WriteSet::Row& row, Lsn snapshot) const;
  // For such a row that existed at `snapshot`. Throws 40001 as LockAndGetSameEntry does.
  bool WasDeletedSince(const WriteSet::Row& row, const Snapshot& snapshot);
  bool HasValueAtSnapshot(const WriteSet::Row& row, std::string_view value);
  // Throws 40001 unless the row's cell at the transaction's snapshot is `latest_cell`, which is empty for an absent
  // row.
  void CheckUnchangedSinceSnapshot(const WriteSet::Row& row, std::string_view latest_cell);

  Lsn CommitWrites();
  // Fills `tree_writes_`. Returns true if they change the catalog or the set of trees.
  bool ListTreeWrites();
  void RecordCommitInUnchangedRowLocks(Lsn commit_lsn);
  // For the locks from `first_index` of `locked_rows_` on, which are released without a commit: their next holders must
  // see the undurable commits that this session has seen.
  void RecordObservationsInRowLocks(size_t first_index);
  // Releases all that the transaction holds.
  void EndTransaction();
  void RollbackToPosition(const Savepoint& position);
  // Releases the locks, and discards the trees, that are newer than `savepoint`.
  void ReleaseAfter(const Savepoint& savepoint);

  Components& engine_;
  LockOwner owner_;
  CallContext context_{.interrupt_flag = &owner_.is_interrupted};
  const EventLoop* event_loop_ = nullptr;
  SnapshotReader reader_;
  KeyPrefetcher prefetcher_;
  LockReservation reservation_;

  // For the whole session.
  Lsn observed_lsn_;
  // The newest snapshot that was raised to an unknown outcome. It counts as observed only once a page that is newer
  // than `observed_lsn_` has been read: the other pages are the same at both positions.
  Lsn raised_snapshot_lsn_;
  Lsn last_commit_lsn_;
  // The newest reservation from which AdvanceCounter has taken a value.
  Lsn counter_lsn_;
  // The session has read as the writer since it last took an output barrier or committed.
  bool needs_leadership_ = false;
  // Those that the session has used recently.
  absl::flat_hash_map<TreeId, std::shared_ptr<Counter>> counters_;
  SessionAdvisoryLocks advisory_locks_{engine_.advisory_locks, owner_};

  // For the transaction.
  bool is_writer_ = false;
  Snapshot transaction_snapshot_;
  // A tree other than the catalog has been read since GetStatementSnapshot last acquired a snapshot.
  bool has_read_snapshot_ = false;
  bool reads_retained_snapshot_ = false;
  Snapshot retained_snapshot_{engine_.snapshots};
  // Those of DeclareEmptyAtSnapshot.
  std::vector<TreeId> empty_trees_;
  BufferLoan<TransactionBuffers> loan_{engine_.spare_transaction_buffers};
  WriteSet write_set_;
  Prewriter prewriter_{engine_, context_, reader_, write_set_};
  // Indexes of rows in `write_set_`.
  std::vector<uint32_t> locked_rows_;
  std::vector<TreeLock> exclusive_trees_;
  std::vector<TreeLocation> created_trees_;
  std::vector<TreeId> dropped_trees_;
  std::vector<Savepoint> savepoints_;
  std::vector<TreeWrite> tree_writes_;
  DeferredLocks deferred_;
  // The state before the first deferred statement.
  Savepoint deferral_start_;

  // For the statement.
  Isolation isolation_ = Isolation::kReadCommitted;
  Duration lock_timeout_{};
  bool are_locks_provisional_ = false;
  Snapshot statement_snapshot_;
  // Unless it is null, a wait for a row lock first acquires it.
  Snapshot* wait_snapshot_ = nullptr;
  // The statement sees this prefix of the writes.
  size_t visible_write_count_ = SIZE_MAX;
  // At a restored view, the rows of `write_set_` after this prefix were locked after the snapshot.
  size_t view_row_count_ = SIZE_MAX;
  YieldPacer pacer_;

  SessionSpeculativeReader speculative_reader_{
      {engine_, context_, reader_, prefetcher_, write_set_, transaction_snapshot_, statement_snapshot_}};
};

}  // namespace hexad::engine
