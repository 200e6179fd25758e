#pragma once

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
  // is valid, and ends before the damage.
  absl::Status Refresh();
  // Applies the log objects that follow the catalog, up to the first that does not exist. Usually one request.
  absl::Status ReadNewEntries();
  // Creates the next log object. Aborted if another writer has; the catalog then includes that one. After any other
  // error the object may still appear, and the next call finds it.
  absl::Status AppendEntry(ObjectContents contents);

  // Stores `catalog`, so that readers need no earlier log object.
  static absl::Status WriteCheckpoint(const ArchiveStore& store, const pb::Catalog& catalog);

 private:
  absl::Status LoadNewerCheckpoint();
  absl::Status ApplyObject(const pb::ObjectHeader& header);

  const ArchiveStore store_;
  pb::Catalog catalog_;
  pb::LogEntry last_entry_;
};

// The one backup that `key` opens at the top of `store`, or the one in `directory` if that is not empty. Suspends.
absl::StatusOr<ArchiveStore> FindArchive(ObjectStore& store, const BackupKey& key, const std::string& directory = "");

}  // namespace hexad::backup
