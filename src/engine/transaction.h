#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "protocol/lsn.h"
#include "runtime/clock.h"

namespace hexad::engine {

// Names a B+tree that maps byte strings to byte strings, in memcmp order. Never reused.
using TreeId = uint64_t;
using SessionId = uint32_t;

// Exists in every database. Its contents belong to the SQL layer.
inline constexpr TreeId kCatalogTree = 1;

// The lock timeout of NOWAIT. Zero means none.
inline constexpr Duration kNoWaitLockTimeout = 1ns;

// Both exceed the SQL limits (keys of 2 KiB, values of 1 MiB) by the overhead of their encoding.
inline constexpr size_t kMaxKeyBytes = 2600;
inline constexpr size_t kMaxValueBytes = size_t{64} << 20;

enum class Isolation { kReadCommitted, kRepeatableRead };
// Each mode also grants what the earlier ones do.
enum class TreeLockMode {
  // For reading. Conflicts only with kExclusive.
  kRead,
  // For writing and locking rows. Conflicts with the two modes below.
  kShared,
  // Keeps the tree's contents unchanged while others read them. Conflicts with all modes but kRead.
  kWriteExclusive,
  kExclusive,
};

enum class CatalogView {
  // What Transaction::GetCatalogVersion identifies, or a later version on the writer.
  kCurrent,
  // As of the transaction's snapshot, or else the statement's.
  kSnapshot,
  // The newest that this server has.
  kLatest,
};

struct KeyRange {
  // Inclusive.
  std::string start;
  // Exclusive; unbounded if absent.
  std::optional<std::string> end;
};

// Streams a range in bounded memory. It sees its statement's snapshot and the transaction's writes from before it
// was opened, also if later statements run meanwhile. It must be destroyed before the transaction ends. Its session's
// fiber owns it.
class Cursor {
 public:
  virtual ~Cursor() = default;
  // A hint that the caller will read every entry, so the first pages can be loaded together.
  virtual void ExpectFullRead() {}
  // Moves to the next entry, or to the first. The views are valid until the next call. Stays false after the last.
  virtual bool ReadNext(std::string_view& key, std::string_view& value) = 0;
  // Roughly the bytes of the pages and values that the cursor has copied.
  [[nodiscard]] virtual size_t GetBufferBytes() const { return 0; }
};

// A statement's snapshot, and the transaction's writes that it sees. It must be destroyed before the transaction ends
// or rolls back to an earlier savepoint. Its session's fiber owns it.
class ReadView {
 public:
  virtual ~ReadView() = default;
};

using DuplicateHandler = absl::FunctionRef<void(std::string_view key, std::string_view value)>;

// A counter's values ascend or descend by `increment`, between the two bounds.
struct CounterRules {
  int64_t increment = 1;
  int64_t min_value = 0;
  int64_t max_value = 0;
  // After the last value comes the opposite bound.
  bool cycles = false;
};

struct CounterState {
  int64_t value = 0;
  // False if `value` is still to be returned.
  bool is_used = false;
};

// A lock that has only the meaning that applications give it.
struct AdvisoryLock {
  // Keys of different spaces never conflict.
  uint8_t space = 0;
  int64_t key = 0;
  bool is_shared = false;
  // It outlasts the transaction, and is not affected by rollbacks.
  bool is_session_level = false;
  // The SQL layer takes it, and limits the number of such locks itself.
  bool is_internal = false;
};

class SpeculativeReader;

// What must hold before a session's output so far may reach its client.
struct OutputBarrier {
  // The newest commit that the session made or observed: it must be durable.
  Lsn lsn;
  // Something was read as the writer, and no later commit confirms its leadership (I9).
  bool needs_leadership = false;
};

// One session's transactions, one after another; reused so that a transaction allocates nothing in the steady state.
// Use it from one fiber, except for Interrupt. Methods may suspend, and throw Error: 40001, 40P01, 55P03 (lock
// timeout), 57014 (statement deadline or interruption), 72000, 54000 or 53200 (limits), 25006 (a write on a replica),
// 57P03. After an error, the caller rolls back, or rolls back to a savepoint. The destructor rolls back.
class Transaction {
 public:
  virtual ~Transaction() = default;

  // On a deposed writer it succeeds: writes are refused, and the barrier of a read can no longer be satisfied.
  virtual void Begin() = 0;

  // Starts a statement. It reads at a new snapshot, except that kRepeatableRead keeps the transaction's first.
  // Every snapshot includes, durable or not, all that the session has committed or observed.
  // A kReadCommitted snapshot is taken by the statement's first Get or Scan, so it follows LockTree, and a
  // statement that only locks rows takes none. Statements of both levels may be mixed in one transaction.
  // A zero `lock_timeout` means none. Throws 57014 if an interruption is pending.
  virtual void BeginStatement(Isolation isolation, TimePoint deadline, Duration lock_timeout) = 0;
  // Continues the statement at the same snapshot, with a new deadline.
  virtual void ResumeStatement(TimePoint deadline) = 0;

  // Until the next BeginStatement, Get and Scan ignore the writes that follow this call, and LockAndGetSameEntry
  // returns false for their keys.
  virtual void HideLaterWrites() = 0;
  // For a statement that may wait before its first read. Does nothing if it has a snapshot.
  virtual void AcquireStatementSnapshot() = 0;
  // Takes the statement's snapshot if it has none yet, so that the statement can continue after other statements.
  virtual std::unique_ptr<ReadView> SaveReadView() = 0;
  // The same, for other transactions to restore, also on other threads. What they read then needs no output barrier but
  // this session's. Returns null if that does not hold, or if the statement would see writes of its own transaction.
  virtual std::unique_ptr<ReadView> ShareReadView() = 0;
  // Follows BeginStatement at the same isolation level. The statement reads at `view`, with all later writes hidden.
  virtual void RestoreReadView(const ReadView& view) = 0;

  // The position of a kRepeatableRead transaction's snapshot. It is durable once the output barrier is satisfied.
  virtual Lsn ExportSnapshot() = 0;
  // Precedes the first statement of a kRepeatableRead transaction that will not write. Returns false unless another
  // transaction of this engine has a snapshot at `lsn`.
  virtual bool ImportSnapshot(Lsn lsn) = 0;

  // A position that covers every commit that any session has had acknowledged, and all of this session's. Throws 55000
  // on a replica, and 25001 if the transaction has uncommitted writes, which no position covers yet.
  virtual Lsn ObserveLastCommit() = 0;
  // Moves the statement's snapshot to at least `lsn`, which is visible. Throws 25001 if it is older and has been read.
  virtual void AdvanceSnapshot(Lsn lsn) = 0;

  // Keeps the snapshot of a kReadCommitted statement on a replica, where no lock keeps a plan valid until its
  // execution. Otherwise returns false.
  virtual bool RetainSnapshot() = 0;
  // Later statements read at that snapshot, until ReleaseRetainedSnapshot. Returns false if none is retained.
  virtual bool ReturnToRetainedSnapshot() = 0;
  virtual void ReleaseRetainedSnapshot() = 0;

  // False in a transaction that began on a replica or a deposed writer.
  [[nodiscard]] virtual bool IsWriter() const = 0;
  // On the writer, throws 57P03 while the volume refuses writes, and once deposed. Observes nothing and never suspends.
  virtual void CheckWriteAvailability() = 0;

  // Announces that `key` will soon be read or locked. The next such call looks up all announced keys at once, which
  // overlaps their page loads and processor cache misses and shortens lock holds. Announce up to 128 keys at a time, in
  // the order of their use. Never suspends or throws, and may be called outside a transaction. Returns false if the
  // key was ignored.
  virtual bool Prefetch(TreeId tree, std::string_view key) = 0;
  // The same, for a key that will be locked. If it is present and locked, the wait may come before the transaction's
  // first row lock instead of after it.
  virtual bool PrefetchForUpdate(TreeId tree, std::string_view key) = 0;
  // For reads that depend on other reads, and for ranges. It lives as long as this object.
  virtual SpeculativeReader& GetSpeculativeReader() = 0;
  // For a bulk statement that is about to lock `keys`. Prefetches only the locks. Never suspends or throws.
  virtual void PrefetchLocks(TreeId tree, std::span<const std::string> keys) = 0;
  // A hint, for a bulk statement: true if one cached leaf covers both keys, so that announcing the keys between them
  // would only cost time. Never suspends or throws.
  virtual bool IsRangeInOneCachedLeaf(TreeId tree, std::string_view first_key, std::string_view last_key) = 0;

  // False if the snapshot precedes the tree. A kRepeatableRead statement must not use such an index.
  virtual bool ExistsAtSnapshot(TreeId tree) = 0;
  // Also true if the snapshot has a tree that ReplaceTree has made equivalent. Its rows can be read, but not locked.
  virtual bool IsReadableAtSnapshot(TreeId tree) = 0;
  [[nodiscard]] virtual bool HasCreatedTree(TreeId tree) const = 0;
  // The caller has proved that `tree` belongs to a table that is newer than the transaction's snapshot. Until the
  // transaction ends, it is empty at a snapshot that lacks it. Reading any other tree that is absent throws 40001.
  virtual void DeclareEmptyAtSnapshot(TreeId tree) = 0;

  // Roughly the share of the tree's leaves that `range` spans at the snapshot, from inner nodes only. Zero for a range
  // within one leaf.
  virtual double EstimateRangeFraction(TreeId tree, const KeyRange& range) = 0;
  // Divides `range` into ascending ranges with similar numbers of leaves, from inner nodes only. Returns none if it
  // spans only a few hundred leaves.
  virtual std::vector<KeyRange> DivideRange(TreeId tree, const KeyRange& range) = 0;

  // Reads at the snapshot, with the transaction's own writes. Never waits for a lock.
  virtual bool Get(TreeId tree, std::string_view key, std::string& value) = 0;
  virtual std::unique_ptr<Cursor> Scan(TreeId tree, KeyRange range, bool is_reverse) = 0;

  // Locks `key`, present or not, until the transaction ends, then reads its latest committed value, or the
  // transaction's own write. Under kRepeatableRead, throws 40001 if the entry was inserted, written or erased after
  // the snapshot. That includes a kReadCommitted statement of a transaction that has a kRepeatableRead snapshot,
  // outside kCatalogTree, and the methods below. A tree that the transaction created or locked exclusively takes no row
  // locks.
  virtual bool LockAndGet(TreeId tree, std::string_view key, std::string& value) = 0;
  // The same, except that a key that is absent from the latest committed state and the transaction's own writes need
  // not be locked, so another transaction's uncommitted insertion causes no wait. If the entry is erased during a wait,
  // returns false, or throws as LockAndGetSameEntry does if the key is in use again. For kReadCommitted.
  virtual bool LockAndGetIfPresent(TreeId tree, std::string_view key, std::string& value) = 0;
  // LockAndGet, for an entry that the statement has read at its snapshot. Under kReadCommitted, if another transaction
  // has erased that entry, returns false and leaves `key` unlocked, even if a new entry has the key. Throws 40001 if
  // the erasure was a key change, or if the writer has lost track of erasures in `tree`. Not for a deferred statement.
  virtual bool LockAndGetSameEntry(TreeId tree, std::string_view key, std::string& value) = 0;
  // The same, but it also returns false, without waiting, if another transaction has locked `key`, or under
  // kReadCommitted has changed it since the snapshot in a commit that may not be durable yet.
  virtual bool TryLockAndGetSameEntry(TreeId tree, std::string_view key, std::string& value) = 0;
  // LockAndGet as under kReadCommitted, at either level.
  virtual bool LockAndGetLatest(TreeId tree, std::string_view key, std::string& value) = 0;
  // Takes the lock of LockAndGet, but reads no page and observes nothing.
  virtual void LockKey(TreeId tree, std::string_view key) = 0;
  // Whether locking `key` would have to wait at this moment.
  virtual bool IsLockedByOther(TreeId tree, std::string_view key) = 0;
  // While true, the caller may release the two row locks that it took last as soon as it has examined the row. A
  // request with kNoWaitLockTimeout waits for that decision.
  virtual void SetLocksProvisional(bool are_provisional) = 0;

  // Locks `key`, then inserts unless it is present in the latest committed state or the transaction's own writes. Under
  // kRepeatableRead, throws 40001 if another transaction has erased the key after the snapshot.
  virtual bool Insert(TreeId tree, std::string_view key, std::string_view value) = 0;

  // Buffer a write. The caller excludes other writers of `key`: by its lock, by the lock of the row that an index
  // entry belongs to, by an exclusive tree lock, or by having generated a unique key.
  virtual void Put(TreeId tree, std::string_view key, std::string_view value) = 0;
  virtual void Erase(TreeId tree, std::string_view key) = 0;
  // Erase, for a row that the caller inserts again under another key.
  virtual void EraseForKeyChange(TreeId tree, std::string_view key) = 0;
  // Put, for a key that this transaction has not locked, written or erased. Saves a cache miss in a large transaction.
  virtual void PutNew(TreeId tree, std::string_view key, std::string_view value) = 0;

  // Whether the transaction has written or erased `key`, and has not rolled that back.
  virtual bool HasWritten(TreeId tree, std::string_view key) = 0;
  // The same, since HideLaterWrites.
  virtual bool HasHiddenWrite(TreeId tree, std::string_view key) = 0;

  // Deferred locking shortens lock holds: statements first run without locks, and only those whose rows have changed
  // meanwhile run again under them. The caller reveals no row before that, and runs no other statement in between.
  // Deferred statements are kReadCommitted, have no lock timeout, and write nothing that depends on an unlocked
  // Get or Scan.
  // One that finds a key present locks no other. They throw 40001 if they lock a key twice or read a large value. After
  // any error, the caller calls UndoDeferredStatements.
  //
  // Precedes BeginStatement. Returns false, and defers nothing, unless all of the transaction's writes are deferred.
  virtual bool TryDeferStatement() = 0;
  // Takes the locks in statement order. A statement that read a row which may have changed loses its writes, and its
  // index is passed to `run_statement`. Throws 40001 if a key that was absent is present, and 55P03 after a long wait.
  virtual void AcquireDeferredLocks(absl::FunctionRef<void(size_t)> run_statement) = 0;
  // Rolls back to before the first deferred statement. The transaction defers no more statements.
  virtual void UndoDeferredStatements() = 0;

  // Whether another session has queued for one of the transaction's row locks.
  [[nodiscard]] virtual bool IsBlockingOthers() const = 0;

  // Held until the transaction ends, with deadlock detection. An uncontended kRead or kShared lock touches no shared
  // cache line. On a replica it does nothing: snapshots keep dropped trees readable. After either exclusive mode, the
  // next kReadCommitted snapshot includes every commit so far, durable or not. A writer locks each tree that may be
  // dropped.
  virtual void LockTree(TreeId tree, TreeLockMode mode) = 0;
  // LockTree for kRead or kShared, which returns false, and locks nothing, if it might have to wait.
  virtual bool TryLockTree(TreeId tree, TreeLockMode mode) = 0;
  // Waits for the transactions that hold kShared now, without delaying later ones. Throws as LockTree does.
  virtual void WaitForWriters(TreeId tree) = 0;
  // The next kReadCommitted snapshot includes every commit so far, durable or not.
  virtual void ObserveAllCommits() = 0;
  // For a statement that holds kShared and is about to lock rows. The holders of an exclusive mode take no row locks,
  // so this makes later snapshots include all that they committed or saw, durable or not.
  virtual void ObserveExclusiveHolders(TreeId tree) = 0;
  // The same for a statement that holds kRead, which only the holders of kExclusive have excluded.
  virtual void ObserveHoldersExcludingReads(TreeId tree) = 0;

  // Both are transactional. Dropping needs the exclusive lock; the pages are freed in the background.
  virtual TreeId CreateTree() = 0;
  void DropTree(TreeId tree) { DropBoundedTree(tree, SIZE_MAX); }
  // No entry's key and value together exceed `max_entry_bytes`. If that is under about 4,000, the tree is freed without
  // reading its leaves. A wrong bound leaks the pages of the larger values.
  virtual void DropBoundedTree(TreeId tree, size_t max_entry_bytes) = 0;
  // DropBoundedTree that needs only kWriteExclusive on the table, for a tree whose entries `replacement` has taken over
  // in the same encoding. Readers of either tree get the one that their snapshot has, and the locks that they hold on
  // `tree` keep others from locking `replacement` with kExclusive.
  virtual void ReplaceTree(TreeId tree, TreeId replacement, size_t max_entry_bytes) = 0;
  // Fills a tree that this transaction has created and not written, with any number of entries from `source`, in any
  // order. Of entries with the same key, one is stored, and the others go to `handle_duplicate`. If that throws, the
  // caller must roll the statement back. Both callbacks may begin statements and read.
  virtual void LoadTree(TreeId tree, Cursor& source, DuplicateHandler handle_duplicate) = 0;
  // True once the transaction's writes take half of their limit.
  [[nodiscard]] virtual bool IsWriteSetHalfFull() const = 0;

  // Identifies the committed contents of kCatalogTree that this statement should use: the latest on the writer, the
  // snapshot's on a replica. Cheap enough to call for every statement, to validate cached plans by equality. It
  // observes nothing, so an undurable schema change holds only the output of those who use what it has changed.
  virtual uint64_t GetCatalogVersion() = 0;
  // Under REPEATABLE READ, the confirmation of leadership that the snapshot needs also covers the later calls of
  // GetCatalogVersion. Call this if output must instead reflect every schema change that has been acknowledged.
  virtual void ObserveLatestCatalog() = 0;
  // Scans that version of kCatalogTree, or a later one on the writer, with the transaction's own writes.
  virtual std::unique_ptr<Cursor> ScanCatalog(Lsn& change_lsn) = 0;
  // Reads one entry of what ScanCatalog would. Both set `change_lsn` if what they read is not durable yet.
  virtual bool GetCatalogEntry(std::string_view key, std::string& value, Lsn& change_lsn) = 0;
  // Every statement that uses what those two returned passes their `change_lsn`, before it takes its snapshot.
  virtual void ObserveCatalogChange(Lsn change_lsn) = 0;
  // The version of the catalog at the transaction's snapshot, if it has one.
  virtual std::optional<uint64_t> FindSnapshotCatalogVersion() = 0;
  // The version of CatalogView::kLatest. Output then needs a confirmation of leadership, at either isolation level.
  virtual uint64_t GetLatestCatalogVersion() = 0;
  // These two ignore the transaction's own writes. `version` is set to what they read, and is its `change_lsn`.
  virtual std::unique_ptr<Cursor> ScanCommittedCatalog(CatalogView view, uint64_t& version) = 0;
  virtual bool GetCommittedCatalogEntry(CatalogView view, std::string_view key, std::string& value,
                                        uint64_t& version) = 0;

  // Returns a number that no other call on this volume returns, increasing within a process: for keyless rows.
  virtual uint64_t GenerateUniqueId() = 0;

  // A counter is the only content of its tree, and is changed at once, whatever becomes of the transaction. The caller
  // keeps the tree from being dropped, and uses the same rules for as long as it exists.
  //
  // The first use of a new tree.
  virtual void SetCounter(TreeId tree, CounterState state) = 0;
  // Returns std::nullopt at the bound. Values are reserved in blocks, which the output barrier covers. So a failover
  // skips values, and repeats none that a client has seen.
  virtual std::optional<int64_t> AdvanceCounter(TreeId tree, const CounterRules& rules) = 0;
  // On a replica, the end of the reserved block.
  virtual CounterState ReadCounter(TreeId tree) = 0;

  // Each acquisition counts, and waits as LockTree does unless `may_wait` is false. The session's later snapshots
  // include all that earlier holders had committed or seen. These locks are local to the server.
  virtual bool AcquireAdvisoryLock(const AdvisoryLock& lock, bool may_wait) = 0;
  // For session-level locks. The first returns false if the session does not hold `lock`.
  virtual bool ReleaseAdvisoryLock(const AdvisoryLock& lock) = 0;
  virtual void ReleaseAdvisoryLocks() = 0;

  // Savepoints nest. Rolling back undoes later writes, releases later locks, and keeps the savepoint itself.
  virtual size_t CreateSavepoint() = 0;
  virtual void RollbackToSavepoint(size_t savepoint) = 0;
  // Forgets the savepoint and the later ones, and keeps their writes and locks.
  virtual void ReleaseSavepoint(size_t savepoint) = 0;

  // Applies the writes, appends their redo and releases the locks, without waiting for durability. Returns the
  // commit's last LSN, or Lsn() if nothing was written. If it throws, the transaction has been rolled back. An
  // interruption that precedes the LSN makes it throw 57014.
  virtual Lsn Commit() = 0;
  virtual void Rollback() = 0;

  // Covers everything that this session has read or committed so far, provided that the caller releases output in the
  // order of its barriers: a need for leadership is reported once.
  virtual OutputBarrier TakeOutputBarrier() = 0;
  // The same, but it takes nothing.
  [[nodiscard]] virtual OutputBarrier GetObservations() const = 0;
  // Covers every version of the catalog that this session has read so far.
  [[nodiscard]] virtual Lsn GetObservedCatalogLsn() const = 0;
  // Covers every value that AdvanceCounter has returned to this session.
  [[nodiscard]] virtual Lsn GetObservedCounterLsn() const = 0;
  // Between transactions only. Discards the observations that neither `retained` nor the session's own commits cover,
  // so that later barriers and snapshots do not wait for them. The caller keeps nothing that it derived from them.
  virtual void DiscardObservations(const OutputBarrier& retained) = 0;

  // Throws 57014 if the statement is interrupted or past its deadline, and yields now and then. Cursors call it;
  // so should any other long computation.
  virtual void CheckForInterrupt() = 0;
  // For a statement that has waited outside the engine. It never yields, and always checks the deadline.
  virtual void CheckForInterruptAfterWait() = 0;
  // Thread-safe. Makes the running statement throw 57014 soon, and every later statement and commit of writes, until
  // ClearInterrupt.
  virtual void Interrupt() = 0;
  virtual void ClearInterrupt() = 0;
};

}  // namespace hexad::engine
