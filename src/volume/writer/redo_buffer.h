#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "runtime/latency_histogram.h"
#include "runtime/synchronization.h"
#include "volume/writer/batch_encoder.h"

namespace hexad::volume {

// A transaction that changes no engine page.
const RedoTransaction& GetEmptyCommit();
// The unit of RedoBuffer::GetAppendedBytes.
size_t CountRecordBytes(const RedoTransaction& transaction);

// Assigns LSNs to transactions from many threads, and seals them into batches for one consumer.
//
// Appending only copies bytes under a lock. Dividing them by segment, encoding and compressing are the consumer's work.
class RedoBuffer {
 public:
  // With `announces_splits`, an empty commit precedes each transaction above `max_batch_bytes`, so that the encoder
  // always learns of the split one batch earlier. `seal_latencies` may be null. It gets each transaction's wait.
  RedoBuffer(const Clock& clock, Lsn last_lsn, size_t max_batch_bytes, bool announces_splits,
             LatencyHistogram* seal_latencies = nullptr);

  // Thread-safe. Returns the first record's LSN.
  Lsn Append(const RedoTransaction& transaction);
  // Thread-safe.
  [[nodiscard]] Lsn GetLastLsn() const { return last_lsn_.load(std::memory_order_relaxed); }
  [[nodiscard]] uint64_t GetTransactionCount() const { return transaction_count_.load(std::memory_order_relaxed); }
  // The sum of Batch::record_bytes over everything appended, sealed or not.
  [[nodiscard]] uint64_t GetAppendedBytes() const { return appended_bytes_.load(std::memory_order_relaxed); }

  // For the consumer. Suspends until there is a record to seal. Returns false at `deadline`.
  bool WaitForRecords(TimePoint deadline);
  // Seals the oldest records, up to about `max_batch_bytes`. Call after WaitForRecords.
  BatchPointer SealBatch(BatchEncoder& encoder);
  // True if the last batch was ended by its size limit.
  [[nodiscard]] bool HasUnsealedRecords() const { return next_entry_ < sealing_.entries.size(); }

 private:
  struct AppendedTransaction {
    size_t record_count;
    size_t record_bytes;
    TimePoint append_time;
  };
  struct Records {
    void Clear();

    std::vector<AppendedTransaction> transactions;
    std::vector<RedoTransaction::Entry> entries;
    std::string operations;
  };

  // Needs `mutex_`.
  void AddTransaction(const RedoTransaction& transaction, TimePoint append_time);
  void AddNextRecord(Batch& batch, BatchEncoder& encoder);

  const Clock& clock_;
  const size_t max_batch_bytes_;
  const bool announces_splits_;
  LatencyHistogram* const seal_latencies_;

  alignas(64) std::mutex mutex_;
  Records appended_;
  std::atomic<Lsn> last_lsn_;
  std::atomic<uint64_t> transaction_count_ = 0;
  std::atomic<uint64_t> appended_bytes_ = 0;
  bool is_consumer_waiting_ = false;
  Event records_appended_;

  // The consumer's state: the records that it took from `appended_`, and how far it has sealed them.
  alignas(64) Records sealing_;
  size_t next_transaction_ = 0;
  size_t remaining_record_count_ = 0;
  size_t next_entry_ = 0;
  size_t next_operation_offset_ = 0;
  Lsn sealed_lsn_;
};

}  // namespace hexad::volume
