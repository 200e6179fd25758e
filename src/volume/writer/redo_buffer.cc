#include "volume/writer/redo_buffer.h"

#include "protocol/redo_operations.h"
#include "protocol/seal_time.h"
#include "runtime/check.h"
#include "runtime/spin_lock.h"

namespace hexad::volume {
namespace {

constexpr size_t kMaxRetainedBytes = size_t{8} << 20;

template <typename Integer>
void AddUnderLock(std::atomic<Integer>& counter, uint64_t amount) {
  counter.store(counter.load(std::memory_order_relaxed) + amount, std::memory_order_relaxed);
}

}  // namespace

size_t CountRecordBytes(const RedoTransaction& transaction) {
  return transaction.GetOperations().size() + transaction.GetEntries().size() * kRecordOverheadBytes;
}

const RedoTransaction& GetEmptyCommit() {
  static const RedoTransaction empty_commit = [] {
    std::string operations;
    AppendInitialize(operations);
    RedoTransaction transaction;
    transaction.AddRecord(kReservedPage, 0, operations);
    return transaction;
  }();
  return empty_commit;
}

void RedoBuffer::Records::Clear() {
  if (operations.capacity() > kMaxRetainedBytes) {
    Records released = std::move(*this);
  }
  transactions.clear();
  entries.clear();
  operations.clear();
}

RedoBuffer::RedoBuffer(const Clock& clock, Lsn last_lsn, size_t max_batch_bytes, bool announces_splits,
                       LatencyHistogram* seal_latencies)
    : clock_(clock),
      max_batch_bytes_(max_batch_bytes),
      announces_splits_(announces_splits),
      seal_latencies_(seal_latencies),
      last_lsn_(last_lsn),
      sealed_lsn_(last_lsn) {
  HEXAD_CHECK(max_batch_bytes <= kMaxChunkRecordBytes / 2);
}

Lsn RedoBuffer::Append(const RedoTransaction& transaction) {
  HEXAD_CHECK(!transaction.GetEntries().empty());
  const TimePoint now = clock_.GetTime();
  std::unique_lock lock = LockWithSpinning(mutex_);
  if (announces_splits_ && CountRecordBytes(transaction) > max_batch_bytes_) AddTransaction(GetEmptyCommit(), now);
  const Lsn first_lsn = GetLastLsn() + 1;
  AddTransaction(transaction, now);
  const bool should_wake = std::exchange(is_consumer_waiting_, false);
  lock.unlock();

  if (should_wake) records_appended_.Notify();
  return first_lsn;
}

void RedoBuffer::AddTransaction(const RedoTransaction& transaction, TimePoint append_time) {
  const std::span<const RedoTransaction::Entry> entries = transaction.GetEntries();
  const size_t record_bytes = CountRecordBytes(transaction);
  HEXAD_CHECK(GetLastLsn().GetCounter() + entries.size() < Lsn::kMaxCounter);
  appended_.transactions.push_back({entries.size(), record_bytes, append_time});
  appended_.entries.insert(appended_.entries.end(), entries.begin(), entries.end());
  appended_.operations.append(transaction.GetOperations());
  AddUnderLock(last_lsn_, entries.size());
  // An empty commit is the writer's own.
  if (entries.front().page != kReservedPage) AddUnderLock(transaction_count_, 1);
  AddUnderLock(appended_bytes_, record_bytes);
}

bool RedoBuffer::WaitForRecords(TimePoint deadline) {
  if (HasUnsealedRecords()) return true;
  // A notification may be left over from a wait that timed out.
  while (true) {
    std::unique_lock lock = LockWithSpinning(mutex_);
    if (!appended_.entries.empty()) return true;
    is_consumer_waiting_ = true;
    lock.unlock();
    if (!records_appended_.Wait(deadline)) return false;
  }
}

BatchPointer RedoBuffer::SealBatch(BatchEncoder& encoder) {
  if (!HasUnsealedRecords()) {
    sealing_.Clear();
    next_transaction_ = next_entry_ = next_operation_offset_ = 0;
    const std::unique_lock lock = LockWithSpinning(mutex_);
    std::swap(sealing_, appended_);
  }
  auto batch = std::make_shared<Batch>();
  batch->append_time = sealing_.transactions.front().append_time;
  batch->seal_time = clock_.GetTime();
  while (HasUnsealedRecords() && batch->record_bytes < max_batch_bytes_) {
    if (remaining_record_count_ == 0) {
      // A transaction that does not fit starts the next batch, so that the ones before it do not wait for all of it.
      const AppendedTransaction& next = sealing_.transactions[next_transaction_];
      if (batch->record_bytes > 0 && batch->record_bytes + next.record_bytes > max_batch_bytes_) break;
      remaining_record_count_ = next.record_count;
      ++next_transaction_;
      ++batch->transaction_count;
      if (seal_latencies_ != nullptr) seal_latencies_->RecordLatency(batch->seal_time - next.append_time);
    }
    AddNextRecord(*batch, encoder);
  }
  batch->end = sealed_lsn_;
  batch->ends_transaction = remaining_record_count_ == 0;
  encoder.FinishBatch(*batch, next_transaction_ < sealing_.transactions.size() &&
                                  sealing_.transactions[next_transaction_].record_bytes > max_batch_bytes_);
  if (batch->ends_transaction) AppendSealTime(batch->end, clock_.GetWallTime(), batch->encoded_chunks);
  return batch;
}

void RedoBuffer::AddNextRecord(Batch& batch, BatchEncoder& encoder) {
  const RedoTransaction::Entry& entry = sealing_.entries[next_entry_++];
  HEXAD_CHECK(entry.operation_bytes <= kMaxRedoOperationBytes);
  sealed_lsn_ = sealed_lsn_ + 1;
  encoder.AddRecord({sealed_lsn_, entry.page, entry.page_version, --remaining_record_count_ == 0,
                     std::string_view(sealing_.operations.data() + next_operation_offset_, entry.operation_bytes)});
  next_operation_offset_ += entry.operation_bytes;
  batch.record_bytes += entry.operation_bytes + kRecordOverheadBytes;
}

}  // namespace hexad::volume
