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
  // Transactions may begin once this is kReplica or kWriter. A transaction that began on a replica stays read-only.
  [[nodiscard]] virtual Role GetRole() const = 0;

  virtual std::unique_ptr<Transaction> CreateTransaction(SessionId session) = 0;

  [[nodiscard]] virtual bool IsSatisfied(const OutputBarrier& barrier) const = 0;
  // Suspends. Throws 08007 on timeout or deposition; the output that the barrier covers must then be discarded.
  virtual void WaitForBarrier(const OutputBarrier& barrier, TimePoint deadline) = 0;

  // The position that a new snapshot would have.
  [[nodiscard]] virtual Lsn GetVisibleLsn() const = 0;
  // Suspends until GetVisibleLsn() >= lsn. Returns false if `deadline` passes first.
  virtual bool WaitUntilVisible(Lsn lsn, TimePoint deadline) = 0;

  virtual std::vector<LockWait> ListLockWaits() = 0;
};

std::unique_ptr<Engine> CreateEngine(Environment& environment, volume::Volume& volume, const EngineOptions& options);

}  // namespace hexad::engine
