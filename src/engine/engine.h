#pragma once

#include <cstddef>
#include <memory>
#include <vector>

#include "engine/transaction.h"
#include "runtime/environment.h"
#include "volume/volume.h"

namespace hexad::engine {

struct EngineOptions {
  // Bounds cached pages and their before-images together.
  size_t cache_bytes = size_t{1} << 30;
  // Bounds a transaction's buffered writes and row locks, as does half of cache_bytes.
  size_t max_transaction_bytes = size_t{1} << 30;
  // Bounds those of all transactions together.
  size_t total_transaction_bytes = size_t{4} << 30;

  // A page read fails with 58030 after this.
  Duration page_read_timeout = 30s;
  // Bounds a commit's waits for admission, cache space and new segments. It has no LSN yet, so it is rolled back.
  Duration commit_timeout = 30s;
  // A lock wait is checked for deadlock, and appears in ListLockWaits, once it has lasted this long.
  Duration deadlock_timeout = 10ms;
  // Background work that has failed is retried after this.
  Duration retry_period = 50ms;

  // How many pages of one segment an event loop reserves at a time.
  uint32_t extent_page_count = 32;
  // The volume grows when it has less free space than this, or than two stripes if that is less.
  size_t allocation_headroom_bytes = size_t{4} << 30;
  // An index build or a bulk insertion writes its leaves in commits of about this size.
  size_t bulk_batch_bytes = size_t{512} << 10;
  // How many pages a scan or a commit loads ahead of need.
  uint32_t read_ahead_page_count = 32;
};

enum class Role { kStarting, kReplica, kWriter, kDeposed };

struct LockWait {
  SessionId waiter;
  SessionId holder;
};

// A transactional store of B+trees on a volume, as its writer or as a replica. Thread-safe.
// The owner passes it to Volume::Start. The first writer of an empty volume formats it.
class Engine : public volume::VolumeListener {
 public:
  // Changes in the background, a few page reads after the volume's HandleAttachment or HandlePromotion.
  // Transactions may begin once this is kReplica or kWriter. A transaction that began on a replica stays read-only.
  [[nodiscard]] virtual Role GetRole() const = 0;

  virtual std::unique_ptr<Transaction> CreateTransaction(SessionId session) = 0;

  [[nodiscard]] virtual bool IsSatisfied(const OutputBarrier& barrier) const = 0;
  // Suspends. Throws 08007 on timeout or deposition; the output that the barrier covers must then be discarded.
  virtual void WaitForBarrier(const OutputBarrier& barrier, TimePoint deadline) = 0;
  // Call before the client of the commit that ends at `commit_lsn` can learn that it gets no reply. Later snapshots
  // include the commit, so no read shows it as absent while it may still become durable.
  virtual void MarkOutcomeUnknown(Lsn commit_lsn) = 0;

  // The position that a new snapshot would have.
  [[nodiscard]] virtual Lsn GetVisibleLsn() const = 0;
  // Suspends until GetVisibleLsn() >= lsn. Returns false if `deadline` passes first.
  virtual bool WaitUntilVisible(Lsn lsn, TimePoint deadline) = 0;

  virtual std::vector<LockWait> ListLockWaits() = 0;
};

std::unique_ptr<Engine> CreateEngine(Environment& environment, volume::Volume& volume, const EngineOptions& options);

}  // namespace hexad::engine
