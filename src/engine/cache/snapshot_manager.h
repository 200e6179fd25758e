#pragma once

#include <atomic>
#include <boost/intrusive/list.hpp>

#include "engine/cache/per_loop.h"
#include "volume/volume.h"

namespace hexad::engine {

class SnapshotManager;

// A position at the end of a transaction. While it is held, the page versions that it sees are kept. One fiber owns it.
class Snapshot : public boost::intrusive::list_base_hook<> {
 public:
  explicit Snapshot(SnapshotManager& manager) : manager_(manager) {}
  Snapshot(const Snapshot&) = delete;
  Snapshot& operator=(const Snapshot&) = delete;
  ~Snapshot() { Release(); }

  // Takes the visible position, or `minimum` if that is later.
  void Acquire(LoopIndex loop, Lsn minimum = {});
  // Takes the position of `other`, which is held.
  void AcquireSame(const Snapshot& other);
  // Takes `lsn` if another snapshot holds it.
  [[nodiscard]] bool TryAcquireHeld(Lsn lsn);
  void Release();

  [[nodiscard]] bool IsHeld() const { return is_held_; }
  [[nodiscard]] Lsn GetLsn() const { return lsn_; }

 private:
  SnapshotManager& manager_;
  LoopIndex loop_ = 0;
  Lsn lsn_;
  bool is_held_ = false;
};

// This server's positions in the log, and the snapshots in use. Thread-safe.
class SnapshotManager {
 public:
  SnapshotManager(volume::Volume& volume, LoopRegistry& loops) : volume_(volume), loops_(loops) {}

  // VDL on the writer, and the last applied position on a replica.
  [[nodiscard]] Lsn GetVisibleLsn() const;
  // Where pages are read to be cached. Ahead of the visible position while a replica is applying redo.
  [[nodiscard]] Lsn GetLoadLsn() const { return std::max(load_lsn_.load(), GetVisibleLsn()); }
  // No snapshot, held or future, is older.
  Lsn GetOldestLsn();
  SnapshotList ListSnapshots();
  // The last change to the catalog or to the set of trees, or else a later position.
  [[nodiscard]] Lsn GetSchemaLsn() const { return schema_lsn_.load(); }
  // The newest commit that has released its latches, durable or not.
  Lsn GetLastCommitLsn();
  // The newest commit whose client will get no reply. The sessions' snapshots include it, durable or not.
  [[nodiscard]] Lsn GetUnknownOutcomeLsn() const { return unknown_outcome_lsn_.load(); }
  void RaiseUnknownOutcomeLsn(Lsn lsn);

  void SetLoadLsn(Lsn lsn) { load_lsn_ = lsn; }
  void SetReplicaLsn(Lsn lsn) { replica_lsn_ = lsn; }
  void SetSchemaLsn(Lsn lsn) { schema_lsn_ = lsn; }
  void SetLastCommitLsn(LoopIndex loop, Lsn lsn) { states_[loop].last_commit.store(lsn, std::memory_order_release); }
  // From now on the visible position is the volume's VDL.
  void BecomeWriter() { is_writer_ = true; }
  [[nodiscard]] bool IsWriter() const { return is_writer_; }

 private:
  friend class Snapshot;

  struct LoopState {
    SpinLock lock;
    boost::intrusive::list<Snapshot> snapshots;
    std::atomic<Lsn> last_commit;
  };

  volume::Volume& volume_;
  LoopRegistry& loops_;
  std::atomic<bool> is_writer_ = false;
  std::atomic<Lsn> replica_lsn_;
  std::atomic<Lsn> load_lsn_;
  std::atomic<Lsn> schema_lsn_;
  std::atomic<Lsn> unknown_outcome_lsn_;
  PerLoop<LoopState> states_;
};

}  // namespace hexad::engine
