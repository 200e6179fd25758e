// An object as it is stored:
//
//   0 "HXBACKUP"   8 format version   12 size of the header   16 random salt   48 header   blocks
//
// The header, a pb::ObjectHeader, and each block are encrypted with AES-256-GCM, and followed by their 16-byte tag. The
// object's key is derived from the backup key, the first 48 bytes and the object's name. The nonce is the offset. So
// each range can be read alone, and is valid only in its place.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "backup/archive.pb.h"
#include "backup/format/backup_key.h"
#include "backup/store/object_store.h"

namespace hexad::backup {

struct ObjectContents {
  // Its `block_sizes` are set when it is written.
  pb::ObjectHeader header;
  std::vector<std::string> blocks;
};

// An object whose header has been read and authenticated.
class SealedObject {
 public:
  [[nodiscard]] const pb::ObjectHeader& GetHeader() const { return header_; }
  // Reads the blocks from `first_index` to before `end_index` with one request, or none. DataLoss if one is truncated
  // or altered. Suspends.
  [[nodiscard]] absl::StatusOr<std::vector<std::string>> ReadBlocks(size_t first_index, size_t end_index) const;
  // DataLoss if the object continues after its last block. Suspends.
  [[nodiscard]] absl::Status CheckEnd() const;

 private:
  friend class ArchiveStore;

  ObjectStore* store_ = nullptr;
  std::string path_;
  BackupKey::Bytes key_{};
  pb::ObjectHeader header_;
  // Of each block, and of the end.
  std::vector<uint64_t> offsets_;
  // What the request for the header returned.
  std::string prefix_;
};

// The objects of one volume's backup, which are all in one directory of a store. Copyable and thread-safe. Every method
// that returns a status suspends.
class ArchiveStore {
 public:
  // `directory` is a result of FormatArchiveDirectory.
  ArchiveStore(ObjectStore& store, const BackupKey& key, std::string directory)
      : store_(&store), key_(key), directory_(std::move(directory)) {}

  [[nodiscard]] const std::string& GetDirectory() const { return directory_; }

  // As ObjectStore::CreateObject.
  [[nodiscard]] absl::Status WriteObject(const std::string& name, ObjectContents contents) const;
  // NotFound if it is missing, and DataLoss if it is truncated, altered, or was written under another name or key.
  [[nodiscard]] absl::StatusOr<SealedObject> OpenObject(const std::string& name) const;
  [[nodiscard]] absl::StatusOr<std::vector<ObjectInfo>> ListObjects(const std::string& subdirectory) const {
    return store_->ListObjects(directory_ + subdirectory);
  }
  [[nodiscard]] absl::Status DeleteObject(const std::string& name) const {
    return store_->DeleteObject(directory_ + name);
  }

 private:
  ObjectStore* store_;
  BackupKey key_;
  std::string directory_;
};

// "VOLUME_ID-KEY_ID/". Another volume, or another key, therefore starts another backup.
std::string FormatArchiveDirectory(uint64_t volume_id, const BackupKey& key);

bool IsArchiveDirectory(std::string_view name);
bool IsArchiveOfKey(std::string_view directory, const BackupKey& key);

// The directories of the backups that `key` opens. NotFound, saying whether the store has others, if there are none.
// Suspends.
absl::StatusOr<std::vector<std::string>> ListArchiveDirectories(ObjectStore& store, const BackupKey& key);

}  // namespace hexad::backup
