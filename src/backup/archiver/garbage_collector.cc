#include "backup/archiver/garbage_collector.h"

#include <spdlog/spdlog.h>

#include "backup/restorable_ranges.h"
#include "backup/restore_pin.h"
#include "runtime/probe.h"

namespace hexad::backup {
namespace {

constexpr size_t kMaxConcurrentDeletionCount = 8;
// What a file system may round the size of an object up to.
constexpr uint64_t kBlockBytes = 4096;

// The name of the first object of the run to which `name` belongs.
std::string GetRunName(const std::string& name) {
  constexpr std::string_view kFirstPart = "000000";
  if (!name.starts_with(kRunDirectory) || IsTemporaryName(name)) return name;
  return name.substr(0, name.rfind('-') + 1).append(kFirstPart);
}

std::set<std::string> ListRunNames(const pb::Catalog& catalog) {
  std::set<std::string> names;
  VisitRuns(catalog, [&](const pb::SortedRun& run) { names.insert(FormatObjectName(run, 0)); });
  return names;
}

// Not from a clock, so that no outage makes the last restorable points expire.
int64_t ComputeHorizon(const pb::Catalog& catalog, const ArchiverOptions& options) {
  const std::vector<RestorableRange> ranges = ListReplayableRanges(catalog);
  return ranges.empty() ? 0 : GetRetentionTime(ranges.back().last) - options.retention / 1us;
}

// Also deletes the expired pins.
absl::StatusOr<int64_t> FindTrimTime(const ArchiveStore& store, const pb::Catalog& catalog) {
  HEXAD_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects, store.ListObjects(kPinDirectory));
  int64_t time_us = catalog.horizon_us();
  const std::vector<RestorableRange> ranges = ListReplayableRanges(catalog);
  if (!ranges.empty()) time_us = std::min(time_us, GetRetentionTime(ranges.front().first));
  for (const ObjectInfo& object : objects) {
    const std::optional<RestorePin> pin = RestorePin::Parse(object.name);
    if (!pin) continue;
    if (pin->expiry_time_us < GetRetentionTime(GetHead(catalog))) {
      HEXAD_RETURN_IF_ERROR(store.DeleteObject(kPinDirectory + object.name));
    } else {
      time_us = std::min(time_us, pin->target_time_us);
    }
  }
  return time_us;
}

// Adds those of `directory` whose number is below `number_limit`, and that belong to none of `run_names`.
absl::Status ListUnusedObjects(const ArchiveStore& store, const std::string& directory, uint64_t number_limit,
                               const std::set<std::string>& run_names, std::vector<ObjectInfo>& unused_objects) {
  HEXAD_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects, store.ListObjects(directory));
  for (const ObjectInfo& object : objects) {
    if (ParseLeadingNumber(object.name).value_or(UINT64_MAX) < number_limit &&
        !run_names.contains(GetRunName(directory + object.name))) {
      unused_objects.push_back({directory + object.name, object.size_bytes});
    }
  }
  return absl::OkStatus();
}

absl::Status DeleteObjects(const ArchiveStore& store, const std::vector<ObjectInfo>& objects) {
  absl::Status status;
  RunConcurrently(objects.size(), kMaxConcurrentDeletionCount, [&](size_t index) {
    RecordProbe("backup.object_deleted");
    if (status.ok()) status.Update(store.DeleteObject(objects[index].name));
  });
  return status;
}

absl::StatusOr<bool> HasCheckpointFrom(const ArchiveStore& store, uint64_t log_number) {
  HEXAD_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> checkpoints, store.ListObjects(kCatalogDirectory));
  return std::ranges::any_of(checkpoints, [&](const ObjectInfo& checkpoint) {
    return !IsTemporaryName(checkpoint.name) && ParseLeadingNumber(checkpoint.name) >= log_number;
  });
}

absl::Status CreateReserve(const ArchiveStore& store, const ArchiverOptions& options) {
  absl::Status status = store.OpenObject(kReserveName).status();
  if (!absl::IsNotFound(status)) return status;
  ObjectContents contents;
  contents.header.add_block_first_segments(0);
  contents.blocks.emplace_back(options.reserve_bytes, '\0');
  return store.WriteObject(kReserveName, std::move(contents));
}

}  // namespace

Duration GetCollectionPeriod(const ArchiverOptions& options) {
  return std::min(options.retention / 8, options.max_collection_period);
}

absl::Status FreeExpiredObjects(Environment& environment, const ArchiverOptions& options, Archive& archive) {
  const ArchiveStore& store = archive.GetStore();
  pb::Catalog catalog = archive.GetCatalog();
  const bool is_retention_lowered = options.retention / 1us < catalog.retention_us();
  catalog.set_retention_us(options.retention / 1us);
  RaiseHorizon(ComputeHorizon(catalog, options), catalog);
  HEXAD_ASSIGN_OR_RETURN(const int64_t trim_time_us, FindTrimTime(store, catalog));
  if (trim_time_us != 0) TrimCatalog(trim_time_us, catalog);
  const std::set<std::string> run_names = ListRunNames(catalog);
  std::vector<ObjectInfo> objects;
  for (const std::string directory : {kCatalogDirectory, kLogDirectory, kRunDirectory}) {
    HEXAD_RETURN_IF_ERROR(ListUnusedObjects(store, directory, catalog.log_number() + 1, run_names, objects));
  }
  uint64_t unused_bytes = 0;
  for (const ObjectInfo& object : objects) unused_bytes += object.size_bytes;
  // The catalog is written twice. A smaller gain would leave no space for the reserve.
  if (!is_retention_lowered && unused_bytes <= 2 * (catalog.ByteSizeLong() + kBlockBytes)) return absl::OkStatus();

  HEXAD_RETURN_IF_ERROR(store.DeleteObject(kReserveName));
  HEXAD_RETURN_IF_ERROR(archive.ReplaceCatalog(std::move(catalog), environment.DrawRandom()));
  RecordProbe("backup.full_store_collected");
  spdlog::warn("the backup's store is full: deleting {} unused objects with {} bytes", objects.size(), unused_bytes);
  HEXAD_RETURN_IF_ERROR(DeleteObjects(store, objects));
  // With a lower retention, its space takes the snapshots that must precede the expiry of the log.
  return is_retention_lowered ? absl::OkStatus() : CreateReserve(store, options);
}

void GarbageCollector::AddResults(pb::LogEntry& entry) const {
  const pb::Catalog& catalog = context_.archive.GetCatalog();
  const pb::LogPoint& head = GetHead(catalog);
  pb::LogRun& run = *entry.mutable_log_run();
  const int64_t sealed_us = head.time_us() == 0 ? 0 : run.last().time_us() - head.time_us();
  const int64_t advance_us = std::max<int64_t>(std::min<int64_t>(sealed_us, (GetTime() - counted_time_) / 1us), 1);
  run.mutable_first()->set_retention_time_us(GetRetentionTime(head) + 1);
  run.mutable_last()->set_retention_time_us(GetRetentionTime(head) + 1 + advance_us);

  entry.set_retention_us(context_.options.retention / 1us);
  entry.set_horizon_us(ComputeHorizon(catalog, context_.options));
  entry.set_trim_time_us(trim_time_us_);
  entry.mutable_lost_run_ids()->Add(lost_run_ids_.begin(), lost_run_ids_.end());
  if (incomplete_run_ids_) {
    entry.mutable_missing_run_ids()->Add(incomplete_run_ids_->begin(), incomplete_run_ids_->end());
  } else {
    *entry.mutable_missing_run_ids() = catalog.missing_run_ids();
  }
}

void GarbageCollector::HandleEntry(const pb::LogEntry& entry, uint64_t oldest_job_number) {
  const int64_t advance_us = GetRetentionTime(entry.log_run().last()) - GetRetentionTime(entry.log_run().first());
  // The uncounted time is bounded, because a jump of the writer's clock could use all of it at once.
  counted_time_ = std::max(counted_time_ + advance_us * 1us, GetTime() - GetCollectionPeriod(context_.options));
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
  HEXAD_ASSIGN_OR_RETURN(const bool is_outdated, HasCheckpointFrom(store, catalog.log_number()));
  if (is_outdated) return absl::AbortedError("another archiver has written a newer checkpoint");
  HEXAD_RETURN_IF_ERROR(Archive::WriteCheckpoint(store, catalog));
  HEXAD_ASSIGN_OR_RETURN(trim_time_us_, FindTrimTime(store, catalog));
  HEXAD_RETURN_IF_ERROR(FindLostRuns(catalog));

  std::optional<Checkpoint> previous =
      std::exchange(previous_, Checkpoint{catalog.log_number(), ListRunNames(catalog)});
  std::vector<ObjectInfo> objects;
  absl::Status status;
  if (previous) {
    std::set<std::string>& run_names = previous->run_names;
    run_names.insert(previous_->run_names.begin(), previous_->run_names.end());
    // The previous checkpoint stays, with the log objects after it, in case the new one is damaged.
    status.Update(ListUnusedObjects(store, kCatalogDirectory, previous->log_number, run_names, objects));
    status.Update(ListUnusedObjects(store, kLogDirectory, previous->log_number + 1, run_names, objects));
    status.Update(ListUnusedObjects(store, kRunDirectory, std::min(previous->log_number + 1, oldest_job_number),
                                    run_names, objects));
    status.Update(DeleteObjects(store, objects));
  }
  if (const absl::Status reserve_status = CreateReserve(store, context_.options); !reserve_status.ok()) {
    spdlog::debug("cannot create the backup's reserve: {}", GetMessage(reserve_status));
  }
  return status;
}

// Dropping a run cannot be undone, so it takes two passes.
absl::Status GarbageCollector::FindLostRuns(const pb::Catalog& catalog) {
  const ArchiveStore& store = context_.archive.GetStore();
  HEXAD_ASSIGN_OR_RETURN(const auto missing_runs, FindMissingRuns(store, catalog));
  if (!missing_runs.empty()) {
    HEXAD_ASSIGN_OR_RETURN(const bool is_outdated, HasCheckpointFrom(store, catalog.log_number() + 1));
    if (is_outdated) return absl::AbortedError("another archiver has written a newer checkpoint");
  }
  const std::set<uint64_t> previous_ids = incomplete_run_ids_.value_or(std::set<uint64_t>());
  incomplete_run_ids_.emplace();
  for (const auto& [id, status] : missing_runs) {
    incomplete_run_ids_->insert(id);
    if (previous_ids.contains(id)) lost_run_ids_.insert(id);
    RecordProbe("backup.object_missing");
    spdlog::error("{}. The points that need it are {}", GetMessage(status),
                  previous_ids.contains(id) ? "no longer restorable" : "dropped unless it is put back");
  }
  return absl::OkStatus();
}

}  // namespace hexad::backup
