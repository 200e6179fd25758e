#include "volume/writer/redo_buffer.h"

#include "protocol/seal_time.h"
#include "runtime/check.h"
#include "runtime/spin_lock.h"

namespace hexad::volume {
namespace {

// At least the encoded size of a record's header.
constexpr size_t kRecordOverheadBytes = 16;
constexpr size_t kMaxRetainedBytes = size_t{8} << 20;

template <typename Integer>
void AddUnderLock(std::atomic<Integer>& counter, uint64_t amount) {
  counter.store(counter.load(std::memory_order_relaxed) + amount, std::memory_order_relaxed);
}

}  // namespace

void RedoBuffer::Records::Clear() {
  if (operations.capacity() > kMaxRetainedBytes) {
    Records released = std::move(*this);
  }
  transactions.clear();
  entries.clear();
  operations.clear();
}

RedoBuffer::RedoBuffer(const Clock& clock, Lsn last_lsn, const std::vector<Lsn>& segment_lsns, size_t max_batch_bytes)
    : clock_(clock), max_batch_bytes_(max_batch_bytes), last_lsn_(last_lsn), sealed_lsn_(last_lsn) {
  HEXAD_CHECK(max_batch_bytes <= kMaxChunkRecordBytes / 2);
  for (const Lsn lsn : segment_lsns) chains_.push_back({lsn, {}});
}

Lsn RedoBuffer::Append(const RedoTransaction& transaction) {
  const std::span<const RedoTransaction::Entry> entries = transaction.GetEntries();
  HEXAD_CHECK(!entries.empty());
  const size_t record_bytes = transaction.GetOperations().size() + entries.size() * kRecordOverheadBytes;

  std::unique_lock lock = LockWithSpinning(mutex_);
  const Lsn first_lsn = GetLastLsn() + 1;
  HEXAD_CHECK(first_lsn.GetCounter() + entries.size() <= Lsn::kMaxCounter);
  if (appended_.entries.empty()) appended_.append_time = clock_.GetTime();
  appended_.transactions.push_back({entries.size(), record_bytes});
  appended_.entries.insert(appended_.entries.end(), entries.begin(), entries.end());
  appended_.operations.append(transaction.GetOperations());
  AddUnderLock(last_lsn_, entries.size());
  // An empty commit is the writer's own.
  if (entries.front().page != kReservedPage) AddUnderLock(transaction_count_, 1);
  AddUnderLock(appended_bytes_, record_bytes);
  const bool should_wake = std::exchange(is_consumer_waiting_, false);
  lock.unlock();

  if (should_wake) records_appended_.Notify();
  return first_lsn;
}

void RedoBuffer::WaitForRecords() {
  if (HasUnsealedRecords()) return;
  std::unique_lock lock = LockWithSpinning(mutex_);
  if (!appended_.entries.empty()) return;
  is_consumer_waiting_ = true;
  lock.unlock();
  records_appended_.Wait();
}

BatchPointer RedoBuffer::SealBatch() {
  if (!HasUnsealedRecords()) {
    sealing_.Clear();
    next_transaction_ = next_entry_ = next_operation_offset_ = 0;
    const std::unique_lock lock = LockWithSpinning(mutex_);
    std::swap(sealing_, appended_);
  }
  auto batch = std::make_shared<Batch>();
  batch->append_time = sealing_.append_time;
  while (HasUnsealedRecords() && batch->record_bytes < max_batch_bytes_) {
    if (remaining_record_count_ == 0) {
      // A transaction that does not fit starts the next batch, so that the ones before it do not wait for all of it.
      const TransactionSize& next = sealing_.transactions[next_transaction_];
      if (batch->record_bytes > 0 && batch->record_bytes + next.record_bytes > max_batch_bytes_) break;
      remaining_record_count_ = next.record_count;
      ++next_transaction_;
    }
    AddNextRecord(*batch);
  }
  batch->end = sealed_lsn_;
  batch->ends_transaction = remaining_record_count_ == 0;

  std::string& output = batch->encoded_chunks;
  output.reserve(batch->record_bytes);
  for (Batch::ChunkRange& location : batch->chunks) {
    SegmentChain& chain = chains_[location.segment];
    location.offset = static_cast<uint32_t>(output.size());
    chain.builder.FinishChunk(location.segment, std::exchange(chain.last_lsn, batch->end), batch->end,
                              /*should_compress=*/true, output);
    location.size = static_cast<uint32_t>(output.size()) - location.offset;
  }
  if (batch->ends_transaction) AppendSealTime(batch->end, clock_.GetWallTime(), output);
  return batch;
}

void RedoBuffer::AddNextRecord(Batch& batch) {
  const RedoTransaction::Entry& entry = sealing_.entries[next_entry_++];
  HEXAD_CHECK(entry.operation_bytes <= kMaxRedoOperationBytes);
  if (entry.page.segment >= chains_.size()) chains_.resize(entry.page.segment + 1);
  ChunkBuilder& builder = chains_[entry.page.segment].builder;
  if (builder.IsEmpty()) batch.chunks.push_back({entry.page.segment, 0, 0});
  sealed_lsn_ = sealed_lsn_ + 1;
  builder.AddRecord({sealed_lsn_, entry.page, entry.page_version, --remaining_record_count_ == 0,
                     std::string_view(sealing_.operations.data() + next_operation_offset_, entry.operation_bytes)});
  next_operation_offset_ += entry.operation_bytes;
  batch.record_bytes += entry.operation_bytes + kRecordOverheadBytes;
}

}  // namespace hexad::volume
