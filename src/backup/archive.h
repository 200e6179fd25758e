#pragma once

#include <algorithm>
#include <map>
#include <string>

#include "backup/catalog.h"
#include "backup/format/sealed_object.h"

namespace hexad::backup {

// One process's view of a backup: the catalog after some log object. Every change of a backup is a log object, whose
// number can be created only once. So any number of writers produce one history, with no lock. It belongs to one fiber,
// though others of its loop may read the catalog between their suspensions. Every method with a status suspends.
class Archive {
 public:
  explicit Archive(ArchiveStore store) : store_(std::move(store)) {}

  [[nodiscard]] const ArchiveStore& GetStore() const { return store_; }
  [[nodiscard]] const pb::Catalog& GetCatalog() const { return catalog_; }
  // Empty if the catalog was loaded from a checkpoint, and no object has followed.
  [[nodiscard]] const pb::LogEntry& GetLastEntry() const { return last_entry_; }

  // Brings the catalog up to date from any state, including one whose successors have been deleted. After DataLoss it
  // is valid, and ends before the damage. DataLoss too if the store lacks a log object that is known to have existed.
  absl::Status Refresh();
  // The same, but it does not build on the catalog, which the store may no longer match.
  absl::Status Reload();
  // Later refreshes require the log object of `head`, if MayHaveHead.
  void RequireHead(const pb::BackupHead& head) { recorded_head_ = head; }
  // False if the catalog shows that `head` is of another store.
  [[nodiscard]] bool MayHaveHead(const pb::BackupHead& head) const {
    return catalog_.log_number() == 0 || catalog_.origin_id() == head.origin_id();
  }
  // Applies the log objects that follow the catalog, up to the first that does not exist. Usually one request.
  absl::Status ReadNewEntries();
  // Creates the next log object. Aborted if another writer has; the catalog then includes that one. After any other
  // error the object may still appear, and the next call finds it.
  absl::Status AppendEntry(ObjectContents contents);

  // Creates a log object after the newest one that is known to have existed, which replaces the catalog with `catalog`,
  // and then a checkpoint. Aborted if another writer has created it.
  absl::Status ReplaceCatalog(pb::Catalog catalog, uint64_t log_id);

  // Stores `catalog`, so that readers need no earlier log object.
  static absl::Status WriteCheckpoint(const ArchiveStore& store, const pb::Catalog& catalog);

 private:
  // The store has had this log object.
  void RequireLogNumber(uint64_t log_number) { newest_log_number_ = std::max(newest_log_number_, log_number); }
  absl::Status LoadNewerCheckpoint();
  absl::Status ApplyObject(const pb::ObjectHeader& header);

  const ArchiveStore store_;
  pb::Catalog catalog_;
  pb::LogEntry last_entry_;
  uint64_t newest_log_number_ = 0;
  pb::BackupHead recorded_head_;
};

// The record in etcd for the end of `archive`, which is in the store at `store_url`.
pb::BackupHead CreateBackupHead(const std::string& store_url, const Archive& archive);
bool IsHeadOfArchive(const pb::BackupHead& head, const std::string& store_url, const ArchiveStore& store);

// For each run of `catalog` that lacks an object, or has another in its place, the error that names it, by the run's
// id. A collection may have deleted the runs of an outdated catalog. Suspends.
absl::StatusOr<std::map<uint64_t, absl::Status>> FindMissingRuns(const ArchiveStore& store, const pb::Catalog& catalog);

// The one backup that `key` opens at the top of `store`, or the one in `directory` if that is not empty. Suspends.
absl::StatusOr<ArchiveStore> FindArchive(ObjectStore& store, const BackupKey& key, const std::string& directory = "");

}  // namespace hexad::backup
