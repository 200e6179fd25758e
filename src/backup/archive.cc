#include "backup/archive.h"

#include <algorithm>
#include <set>

#include "backup/format/object_names.h"
#include "runtime/check.h"
#include "runtime/fiber.h"

namespace hexad::backup {
namespace {

constexpr size_t kMaxConcurrentReadCount = 16;

// Oldest first, with their directory.
absl::StatusOr<std::vector<std::pair<uint64_t, std::string>>> ListNumberedObjects(const ArchiveStore& store,
                                                                                  const std::string& directory) {
  HEXAD_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects, store.ListObjects(directory));
  std::vector<std::pair<uint64_t, std::string>> numbered;
  for (const ObjectInfo& object : objects) {
    const std::optional<uint64_t> number = ParseLeadingNumber(object.name);
    if (number && !IsTemporaryName(object.name)) numbered.emplace_back(*number, directory + object.name);
  }
  std::ranges::sort(numbered);
  return numbered;
}

bool IsDamage(const absl::Status& status) { return absl::IsDataLoss(status) || absl::IsNotFound(status); }

}  // namespace

absl::Status Archive::LoadNewerCheckpoint() {
  HEXAD_ASSIGN_OR_RETURN(auto checkpoints, ListNumberedObjects(store_, kCatalogDirectory));
  const std::string own_name = FormatCatalogName(catalog_.log_number(), catalog_.log_id());
  absl::Status damage;
  // Only objects up to a checkpoint are deleted. So a writer that has created one of them again finds a checkpoint
  // here.
  for (; !checkpoints.empty() && checkpoints.back().first >= catalog_.log_number() &&
         checkpoints.back().second != own_name;
       checkpoints.pop_back()) {
    const absl::StatusOr<SealedObject> checkpoint = store_.OpenObject(checkpoints.back().second);
    if (checkpoint.ok()) {
      catalog_ = checkpoint->GetHeader().catalog();
      last_entry_.Clear();
      break;
    }
    if (!IsDamage(checkpoint.status())) return checkpoint.status();
    damage.Update(absl::DataLossError(checkpoint.status().message()));
  }
  return damage;
}

absl::Status Archive::Refresh() {
  // The log objects since the previous checkpoint are kept, so a damaged one matters only if they are damaged too.
  const absl::Status checkpoint_status = LoadNewerCheckpoint();
  if (!absl::IsDataLoss(checkpoint_status)) HEXAD_RETURN_IF_ERROR(checkpoint_status);
  HEXAD_ASSIGN_OR_RETURN(const auto log_objects, ListNumberedObjects(store_, kLogDirectory));
  if (!log_objects.empty()) RequireLogNumber(log_objects.back().first);
  const absl::Status read_status = ReadNewEntries();
  if (!absl::IsDataLoss(read_status)) HEXAD_RETURN_IF_ERROR(read_status);
  if (MayHaveHead(recorded_head_)) RequireLogNumber(recorded_head_.log_number());
  HEXAD_RETURN_IF_ERROR(read_status);
  if (catalog_.log_number() >= newest_log_number_) return absl::OkStatus();
  HEXAD_RETURN_IF_ERROR(checkpoint_status);
  return MakeError(absl::StatusCode::kDataLoss, "the backup object {}{} is missing", store_.GetDirectory(),
                   FormatLogName(catalog_.log_number() + 1));
}

absl::Status Archive::Reload() {
  RequireLogNumber(catalog_.log_number());
  Archive reloaded(store_);
  reloaded.RequireLogNumber(newest_log_number_);
  reloaded.RequireHead(recorded_head_);
  absl::Status status = reloaded.Refresh();
  if (!status.ok() && !absl::IsDataLoss(status)) return status;
  catalog_ = std::move(reloaded.catalog_);
  last_entry_ = std::move(reloaded.last_entry_);
  newest_log_number_ = reloaded.newest_log_number_;
  return status;
}

absl::Status Archive::ReadNewEntries() {
  for (size_t count = 1;; count = std::min(2 * count, kMaxConcurrentReadCount)) {
    std::vector<absl::StatusOr<SealedObject>> objects(count);
    RunConcurrently(count, count, [&](size_t index) {
      objects[index] = store_.OpenObject(FormatLogName(catalog_.log_number() + 1 + index));
    });
    for (const absl::StatusOr<SealedObject>& object : objects) {
      if (!object.ok()) return absl::IsNotFound(object.status()) ? absl::OkStatus() : object.status();
      HEXAD_RETURN_IF_ERROR(ApplyObject(object->GetHeader()));
    }
  }
}

absl::Status Archive::ApplyObject(const pb::ObjectHeader& header) {
  HEXAD_RETURN_IF_ERROR(ApplyLogObject(header, catalog_));
  last_entry_ = header.log_entry();
  return absl::OkStatus();
}

absl::Status Archive::AppendEntry(ObjectContents contents) {
  contents.header.mutable_log_entry()->set_previous_id(catalog_.log_id());
  const pb::ObjectHeader header = contents.header;
  const std::string name = FormatLogName(catalog_.log_number() + 1);
  absl::Status status = store_.WriteObject(name, std::move(contents));
  if (status.ok()) return ApplyObject(header);
  if (!absl::IsAlreadyExists(status)) return status;
  HEXAD_ASSIGN_OR_RETURN(const SealedObject existing, store_.OpenObject(name));
  HEXAD_RETURN_IF_ERROR(ApplyObject(existing.GetHeader()));
  if (existing.GetHeader().id() == header.id()) return absl::OkStatus();
  return MakeError(absl::StatusCode::kAborted, "{} has written {}", last_entry_.archiver(), name);
}

absl::Status Archive::ReplaceCatalog(pb::Catalog catalog, uint64_t log_id) {
  catalog.set_log_number(std::max(newest_log_number_, catalog_.log_number()) + 1);
  catalog.set_log_id(log_id);
  if (catalog_.log_number() == 0) catalog.set_origin_id(log_id);
  ObjectContents contents;
  contents.header.set_id(log_id);
  *contents.header.mutable_catalog() = catalog;
  const std::string name = FormatLogName(catalog.log_number());
  if (absl::Status status = store_.WriteObject(name, std::move(contents)); !status.ok()) {
    if (!absl::IsAlreadyExists(status)) return status;
    HEXAD_ASSIGN_OR_RETURN(const SealedObject existing, store_.OpenObject(name));
    if (existing.GetHeader().id() != log_id) {
      return MakeError(absl::StatusCode::kAborted, "another archiver has written {}", name);
    }
  }
  // Without it, a reader may not get past the log objects that precede the new one.
  HEXAD_RETURN_IF_ERROR(WriteCheckpoint(store_, catalog));
  catalog_ = std::move(catalog);
  last_entry_.Clear();
  return absl::OkStatus();
}

absl::Status Archive::WriteCheckpoint(const ArchiveStore& store, const pb::Catalog& catalog) {
  ObjectContents contents;
  *contents.header.mutable_catalog() = catalog;
  const absl::Status status =
      store.WriteObject(FormatCatalogName(catalog.log_number(), catalog.log_id()), std::move(contents));
  return absl::IsAlreadyExists(status) ? absl::OkStatus() : status;
}

pb::BackupHead CreateBackupHead(const std::string& store_url, const Archive& archive) {
  pb::BackupHead head;
  head.set_store_url(store_url);
  head.set_archive_directory(archive.GetStore().GetDirectory());
  head.set_log_number(archive.GetCatalog().log_number());
  head.set_origin_id(archive.GetCatalog().origin_id());
  return head;
}

bool IsHeadOfArchive(const pb::BackupHead& head, const std::string& store_url, const ArchiveStore& store) {
  return head.store_url() == store_url && head.archive_directory() == store.GetDirectory();
}

// A file server's listing may be stale, so a read confirms each absence.
absl::StatusOr<std::map<uint64_t, absl::Status>> FindMissingRuns(const ArchiveStore& store,
                                                                 const pb::Catalog& catalog) {
  HEXAD_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects, store.ListObjects(kRunDirectory));
  std::set<std::string> names;
  for (const ObjectInfo& object : objects) names.insert(kRunDirectory + object.name);
  // It has every run in a log object: that name lacks the id, so a late or repeated creation may have replaced it.
  std::map<uint64_t, std::string> unconfirmed_names;
  VisitRuns(catalog, [&](const pb::SortedRun& run) {
    for (size_t index = 0; index < CountObjects(run); ++index) {
      if (std::string name = FormatObjectName(run, index); !names.contains(name))
        unconfirmed_names[run.id()] = std::move(name);
    }
  });
  std::map<uint64_t, absl::Status> missing_runs;
  auto next_name = unconfirmed_names.begin();
  RunConcurrently(unconfirmed_names.size(), kMaxConcurrentReadCount, [&](size_t) {
    const auto& [id, name] = *next_name++;
    const absl::StatusOr<SealedObject> object = store.OpenObject(name);
    if (absl::IsNotFound(object.status())) missing_runs[id] = object.status();
    if (object.ok() && object->GetHeader().id() != id) {
      missing_runs[id] = MakeError(absl::StatusCode::kNotFound, "the backup object {}{} has been replaced by another",
                                   store.GetDirectory(), name);
    }
  });
  return missing_runs;
}

absl::StatusOr<ArchiveStore> FindArchive(ObjectStore& store, const BackupKey& key, const std::string& directory) {
  HEXAD_ASSIGN_OR_RETURN(std::vector<std::string> directories, ListArchiveDirectories(store, key));
  if (!directory.empty()) std::erase_if(directories, [&](const std::string& name) { return name != directory; });
  if (directories.size() == 1) return ArchiveStore(store, key, directories.front());
  if (directories.empty()) {
    return MakeError(absl::StatusCode::kNotFound, "the store has no backup {} that the backup key opens", directory);
  }
  return MakeError(absl::StatusCode::kFailedPrecondition,
                   "the backup key opens the backups of several volumes. Append one of these to the URL: {}",
                   fmt::join(directories, " "));
}

}  // namespace hexad::backup
