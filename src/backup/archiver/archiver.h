#pragma once

#include <memory>
#include <optional>
#include <string>

#include "backup/backup_options.h"
#include "backup/format/backup_key.h"
#include "backup/store/object_store.h"
#include "metadata/cluster_store.h"
#include "runtime/environment.h"

namespace hexad::backup {

// As one archiver last saw the backup.
struct ArchiverStatus {
  // It writes the log objects. Otherwise it is a standby.
  bool is_active = false;
  // The times of the first and last restorable points, in microseconds since 1970. Both are 0 if there is none.
  int64_t earliest_time_us = 0;
  int64_t latest_time_us = 0;
  // Periods between those two that cannot be restored.
  size_t gap_count = 0;
  uint64_t spool_bytes = 0;
  // How long ago this archiver saw the last restorable point change, by its monotonic clock.
  Duration stall_duration{};
  // Why the latest point does not advance. May be empty.
  std::string problem;
  // The store lacks an object, or has a damaged one. `problem` says so, even if the latest point is recent.
  bool is_store_damaged = false;
  // The last attempt to read or extend the backup has failed, as `problem` says.
  bool has_failed = false;
};

// Copies the volume's log to the store, and manages the backup's snapshots and retention. Each site runs one. All of
// them spool the log, and the one that has written the newest log object continues. Nothing waits for an archiver.
// It creates its own loops, uses the environment's disk, and must live until the process ends.
class Archiver {
 public:
  Archiver(Environment& environment, metadata::ClusterStore& cluster_store, ObjectStore& store, const BackupKey& key,
           ArchiverOptions options);
  ~Archiver();

  // Call once, from a fiber. Returns at once.
  void Start();
  // Thread-safe.
  [[nodiscard]] ArchiverStatus GetStatus() const;
  // After Start. Suspends until the backup has every commit so far, until the store fails, or until `deadline`.
  void Flush(TimePoint deadline);

 private:
  class Components;

  std::unique_ptr<Components> components_;
};

}  // namespace hexad::backup
