#include "backup/archiver/garbage_collector.h"

#include <spdlog/spdlog.h>

#include <map>

#include "backup/restore_pin.h"
#include "runtime/probe.h"

namespace hexad::backup {
namespace {

constexpr size_t kMaxConcurrentDeletionCount = 8;

// The name of the first object of the run to which `name` belongs.
std::string GetRunName(const std::string& name) {
  constexpr std::string_view kFirstPart = "000000";
  if (!name.starts_with(kRunDirectory) || IsTemporaryName(name)) return name;
  return name.substr(0, name.rfind('-') + 1).append(kFirstPart);
}

}  // namespace

Duration GetCollectionPeriod(const ArchiverOptions& options) {
  return std::min(options.retention / 8, options.max_collection_period);
}

void GarbageCollector::AddResults(pb::LogEntry& entry) const {
  const int64_t retention_us = context_.options.retention / 1us;
  entry.set_retention_us(retention_us);
  // Not from the clock, so that no outage makes the last restorable points expire.
  const std::vector<RestorableRange> ranges = ListRestorableRanges(context_.archive.GetCatalog());
  if (!ranges.empty()) entry.set_horizon_us(ranges.back().last.time_us() - retention_us);
  entry.set_trim_time_us(trim_time_us_);
  entry.mutable_lost_run_ids()->Add(lost_run_ids_.begin(), lost_run_ids_.end());
}

void GarbageCollector::HandleEntry(const pb::LogEntry& entry, uint64_t oldest_job_number) {
  for (const uint64_t id : entry.lost_run_ids()) lost_run_ids_.erase(id);
  if (GetTime() < next_pass_time_) return;
  next_pass_time_ = kNoDeadline;
  Spawn([self = shared_from_this(), catalog = context_.archive.GetCatalog(), oldest_job_number] {
    if (const absl::Status status = self->RunPass(catalog, oldest_job_number); !status.ok()) {
      spdlog::warn("cannot delete the backup's unused objects: {}", GetMessage(status));
    }
    self->next_pass_time_ = GetTime() + GetCollectionPeriod(self->context_.options);
  });
}

absl::Status GarbageCollector::RunPass(const pb::Catalog& catalog, uint64_t oldest_job_number) {
  const ArchiveStore& store = context_.archive.GetStore();
  // After a long pause, this archiver may have created a log object again that its successor had deleted.
  HEXAD_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> checkpoints, store.ListObjects(kCatalogDirectory));
  if (std::ranges::any_of(checkpoints, [&](const ObjectInfo& checkpoint) {
        return ParseLeadingNumber(checkpoint.name) >= catalog.log_number();
      })) {
    return absl::AbortedError("another archiver has written a newer checkpoint");
  }
  HEXAD_RETURN_IF_ERROR(Archive::WriteCheckpoint(store, catalog));
  HEXAD_RETURN_IF_ERROR(FindTrimTime(catalog));
  HEXAD_RETURN_IF_ERROR(FindLostRuns(catalog));

  Checkpoint current{.log_number = catalog.log_number()};
  VisitRuns(catalog, [&](const pb::SortedRun& run) { current.run_names.insert(FormatObjectName(run, 0)); });
  absl::Status status;
  if (previous_) {
    // The previous checkpoint stays, with the log objects after it, in case the new one is damaged.
    status.Update(DeleteObjects(kCatalogDirectory, previous_->log_number, current));
    status.Update(DeleteObjects(kLogDirectory, previous_->log_number + 1, current));
    status.Update(DeleteObjects(kRunDirectory, std::min(previous_->log_number + 1, oldest_job_number), current));
  }
  previous_ = std::move(current);
  return status;
}

absl::Status GarbageCollector::FindTrimTime(const pb::Catalog& catalog) {
  const ArchiveStore& store = context_.archive.GetStore();
  HEXAD_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects, store.ListObjects(kPinDirectory));
  int64_t time_us = catalog.horizon_us();
  for (const ObjectInfo& object : objects) {
    const std::optional<RestorePin> pin = RestorePin::Parse(object.name);
    if (!pin) continue;
    if (pin->expiry_time_us < GetHead(catalog).time_us()) {
      HEXAD_RETURN_IF_ERROR(store.DeleteObject(kPinDirectory + object.name));
    } else {
      time_us = std::min(time_us, pin->target_time_us);
    }
  }
  trim_time_us_ = time_us;
  return absl::OkStatus();
}

// Dropping a run cannot be undone, and a file server's listing may be stale. So it takes two passes, and a read in
// each.
absl::Status GarbageCollector::FindLostRuns(const pb::Catalog& catalog) {
  const ArchiveStore& store = context_.archive.GetStore();
  std::set<std::string> names;
  for (const std::string directory : {kLogDirectory, kRunDirectory}) {
    HEXAD_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects, store.ListObjects(directory));
    for (const ObjectInfo& object : objects) names.insert(directory + object.name);
    Yield();
  }
  std::map<uint64_t, std::string> unlisted_names;
  VisitRuns(catalog, [&](const pb::SortedRun& run) {
    for (size_t index = 0; index < CountObjects(run); ++index) {
      if (std::string name = FormatObjectName(run, index); !names.contains(name))
        unlisted_names[run.id()] = std::move(name);
    }
  });
  const std::set<uint64_t> previous_ids = std::exchange(incomplete_run_ids_, {});
  for (const auto& [id, name] : unlisted_names) {
    const absl::Status status = store.OpenObject(name).status();
    if (!absl::IsNotFound(status)) continue;
    incomplete_run_ids_.insert(id);
    if (previous_ids.contains(id)) lost_run_ids_.insert(id);
    RecordProbe("backup.object_missing");
    spdlog::error("{}. The points that need it are {}", GetMessage(status),
                  previous_ids.contains(id) ? "no longer restorable" : "dropped unless it is put back");
  }
  return absl::OkStatus();
}

absl::Status GarbageCollector::DeleteObjects(const std::string& directory, uint64_t number_limit,
                                             const Checkpoint& current) {
  const ArchiveStore& store = context_.archive.GetStore();
  HEXAD_ASSIGN_OR_RETURN(std::vector<ObjectInfo> objects, store.ListObjects(directory));
  std::erase_if(objects, [&](const ObjectInfo& object) {
    const std::string run_name = GetRunName(directory + object.name);
    return ParseLeadingNumber(object.name).value_or(UINT64_MAX) >= number_limit ||
           current.run_names.contains(run_name) || previous_->run_names.contains(run_name);
  });
  absl::Status status;
  RunConcurrently(objects.size(), kMaxConcurrentDeletionCount, [&](size_t index) {
    RecordProbe("backup.object_deleted");
    if (status.ok()) status.Update(store.DeleteObject(directory + objects[index].name));
  });
  return status;
}

}  // namespace hexad::backup
