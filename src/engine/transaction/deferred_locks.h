// What a transaction's deferred statements have read without locks. See Transaction::TryDeferStatement and
// journal/decisions/row_locks.md.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "absl/functional/function_ref.h"
#include "engine/transaction/write_set.h"

namespace hexad::engine {

// For one fiber.
class DeferredLocks {
 public:
  struct Lock {
    // Indexes of a row in the write set, and of a deferred statement.
    uint32_t row = 0;
    uint32_t statement = 0;
    // The latch version at which the row's leaf was last read.
    uint64_t leaf_version = 0;
  };
  // Indexes of writes in the write set.
  struct WriteRange {
    size_t begin = 0;
    size_t end = 0;
  };
  struct Buffers {
    std::vector<Lock> locks;
    std::vector<WriteRange> statement_writes;
  };

  explicit DeferredLocks(WriteSet& write_set) : write_set_(write_set) {}

  // True from the first AddStatement until StopDeferring.
  [[nodiscard]] bool IsDeferring() const { return state_ == State::kDeferring; }
  [[nodiscard]] bool CanAddStatement() const;
  // The first call uses no buffer.
  void AddStatement();
  // Call once, after the last statement has run.
  void EndStatement() { statement_writes_.emplace_back(statement_begin_, write_set_.GetWriteCount()); }
  void StopDeferring() { state_ = State::kStopped; }
  // For the next transaction.
  void Clear();
  // Only before the transaction's first RecordRead and EndStatement, and after Clear.
  void SwapBuffers(Buffers& buffers) {
    locks_.swap(buffers.locks);
    statement_writes_.swap(buffers.statement_writes);
  }

  // Whether a statement may lock `row`, which was already in the write set. It must not depend on another statement.
  [[nodiscard]] bool MayLockAgain(const WriteSet::Row& row) const {
    return repeated_lock_ != nullptr && &GetRow(*repeated_lock_) == &row;
  }
  // A statement has read `row`, and has set its hint.
  void RecordRead(const WriteSet::Row& row);

  [[nodiscard]] std::span<Lock> GetLocks() { return locks_; }
  [[nodiscard]] WriteSet::Row& GetRow(const Lock& lock) const { return write_set_.GetRows()[lock.row]; }
  // Rows that exist are the ones whose locks are likely to be held.
  [[nodiscard]] absl::InlinedVector<uint64_t, 32> ListPresentRowHashes() const;
  // A commit latches its leaves before it releases its locks, so with the row's lock, false is certain.
  [[nodiscard]] bool MayHaveChanged(const Lock& lock) const {
    return GetRow(lock).hint.frame->GetLatchVersion() != lock.leaf_version;
  }
  // Replaces the writes of the lock's statement, which has no other lock, with those of `run_statement`.
  void RepeatStatement(Lock& lock, absl::FunctionRef<void(size_t)> run_statement);

 private:
  enum class State { kUnused, kDeferring, kStopped };

  WriteSet& write_set_;
  State state_ = State::kUnused;
  std::vector<Lock> locks_;
  // Of the statements that have ended.
  std::vector<WriteRange> statement_writes_;
  // The index of the running statement's first write.
  size_t statement_begin_ = 0;
  Lock* repeated_lock_ = nullptr;
};

}  // namespace hexad::engine
