#include "backup/archiver/store_monitor.h"

#include <spdlog/spdlog.h>

#include "backup/archiver/garbage_collector.h"
#include "backup/format/object_names.h"
#include "runtime/probe.h"

namespace hexad::backup {

void StoreMonitor::SetRecordedHead(const pb::BackupHead& head) {
  if (!archive_.MayHaveHead(head)) return;
  // While another archiver writes, only this one's view of the store is damaged.
  if (std::exchange(recorded_head_, head).log_number() != head.log_number() && damage_time_) damage_time_ = GetTime();
}

bool StoreMonitor::IsReadDue() const {
  return damage_time_ || GetTime() >= std::min(next_check_time_, next_refresh_time_);
}

absl::Status StoreMonitor::ReadStore() {
  absl::Status status = UpdateCatalog();
  if (absl::IsDataLoss(status)) {
    const Duration delay = 2 * GetCollectionPeriod(options_);
    const bool has_listed_log = damage_time_.has_value();
    if (!damage_time_) damage_time_ = GetTime();
    if (!has_listed_log || GetTime() < *damage_time_ + delay) {
      return MakeError(status.code(), "{}. Unless the store is repaired within {} s, the backup continues with a gap",
                       GetMessage(status), std::max<int64_t>((*damage_time_ + delay - GetTime()) / 1s, 1));
    }
    spdlog::error("{}. The backup continues without it", GetMessage(status));
    status = SkipDamage();
  }
  if (status.ok()) damage_time_.reset();
  return status;
}

// After a pause, the log objects that follow the catalog may have been deleted, and would be created again. A pause can
// also stop the clock, so the refreshes are periodic.
absl::Status StoreMonitor::UpdateCatalog() {
  const TimePoint start_time = GetTime();
  HEXAD_ASSIGN_OR_RETURN(const bool is_known_store, HasLogObject(known_object_));
  const bool is_refresh_due = !is_known_store || damage_time_ || start_time >= next_refresh_time_;
  if (is_refresh_due) archive_.RequireHead(recorded_head_);
  const absl::Status status = !is_known_store  ? archive_.Reload()
                              : is_refresh_due ? archive_.Refresh()
                                               : archive_.ReadNewEntries();
  if (status.ok() || absl::IsDataLoss(status)) {
    known_object_ = {archive_.GetCatalog().log_number(), archive_.GetCatalog().log_id()};
  }
  next_check_time_ = status.ok() ? start_time + options_.write_period / 2 : TimePoint();
  if (is_refresh_due) next_refresh_time_ = status.ok() ? start_time + GetCollectionPeriod(options_) / 2 : TimePoint();
  return status;
}

absl::StatusOr<bool> StoreMonitor::HasLogObject(const LogObject& object) const {
  if (object.number == 0) return true;
  const absl::StatusOr<SealedObject> stored = archive_.GetStore().OpenObject(FormatLogName(object.number));
  if (stored.ok()) return stored->GetHeader().id() == object.id;
  if (absl::IsNotFound(stored.status()) || absl::IsDataLoss(stored.status())) return false;
  return stored.status();
}

absl::Status StoreMonitor::SkipDamage() {
  pb::Catalog catalog = archive_.GetCatalog();
  HEXAD_ASSIGN_OR_RETURN(const auto missing_runs, FindMissingRuns(archive_.GetStore(), catalog));
  for (const auto& [id, status] : missing_runs) catalog.add_lost_run_ids(id);
  HEXAD_RETURN_IF_ERROR(archive_.ReplaceCatalog(std::move(catalog), environment_.DrawRandom()));
  RecordProbe("backup.damage_skipped");
  return absl::OkStatus();
}

}  // namespace hexad::backup
