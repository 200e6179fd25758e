#pragma once

#include <optional>

#include "backup/archive.h"
#include "backup/backup_options.h"
#include "runtime/environment.h"

namespace hexad::backup {

// Keeps an archiver's catalog equal to the store's. If the store's log has a hole, is damaged, or ends before a log
// object that has existed, the catalog ends before that. Nothing may then be written, because the objects may return,
// as with a mount. After two collection periods the backup continues from that catalog. It belongs to the archiver's
// fiber.
class StoreMonitor {
 public:
  StoreMonitor(Environment& environment, const ArchiverOptions& options, Archive& archive)
      : environment_(environment), options_(options), archive_(archive) {}

  void SetRecordedHead(const pb::BackupHead& head);
  // A log object may be written only after ReadStore has succeeded.
  [[nodiscard]] bool IsReadDue() const;
  // Suspends.
  absl::Status ReadStore();
  [[nodiscard]] bool IsStoreDamaged() const { return damage_time_.has_value(); }

 private:
  struct LogObject {
    uint64_t number = 0;
    uint64_t id = 0;
  };

  absl::Status UpdateCatalog();
  absl::StatusOr<bool> HasLogObject(const LogObject& object) const;
  absl::Status SkipDamage();

  Environment& environment_;
  const ArchiverOptions& options_;
  Archive& archive_;
  pb::BackupHead recorded_head_;
  // The newest one at the last read. A newer one could have been written to a store that had been replaced.
  LogObject known_object_;
  TimePoint next_check_time_;
  TimePoint next_refresh_time_;
  // Since when the log has been damaged, and no archiver has continued it.
  std::optional<TimePoint> damage_time_;
};

}  // namespace hexad::backup
