#include "engine/transaction/deferred_locks.h"

namespace hexad::engine {
namespace {

// Bounds the work that an undo wastes.
constexpr size_t kMaxStatementCount = 64;

}  // namespace

bool DeferredLocks::CanAddStatement() const {
  if (state_ == State::kUnused) return write_set_.GetRows().empty();
  return IsDeferring() && statement_writes_.size() + 1 < kMaxStatementCount;
}

void DeferredLocks::AddStatement() {
  if (IsDeferring()) EndStatement();
  state_ = State::kDeferring;
  statement_begin_ = write_set_.GetWriteCount();
}

void DeferredLocks::Clear() {
  state_ = State::kUnused;
  locks_.clear();
  statement_writes_.clear();
  repeated_lock_ = nullptr;
}

void DeferredLocks::RecordRead(const WriteSet::Row& row) {
  if (repeated_lock_ != nullptr) {
    repeated_lock_->leaf_version = row.hint.latch_version;
    return;
  }
  locks_.emplace_back(static_cast<uint32_t>(&row - write_set_.GetRows().data()),
                      static_cast<uint32_t>(statement_writes_.size()), row.hint.latch_version);
}

absl::InlinedVector<uint64_t, 32> DeferredLocks::ListPresentRowHashes() const {
  absl::InlinedVector<uint64_t, 32> hashes;
  for (const Lock& lock : locks_) {
    if (const WriteSet::Row& row = GetRow(lock); row.hint.position.is_match) hashes.push_back(row.hash);
  }
  return hashes;
}

void DeferredLocks::RepeatStatement(Lock& lock, absl::FunctionRef<void(size_t)> run_statement) {
  WriteRange& writes = statement_writes_[lock.statement];
  write_set_.DiscardWrites(writes.begin, writes.end);
  writes.begin = write_set_.GetWriteCount();
  repeated_lock_ = &lock;
  run_statement(lock.statement);
  repeated_lock_ = nullptr;
  writes.end = write_set_.GetWriteCount();
}

}  // namespace hexad::engine
