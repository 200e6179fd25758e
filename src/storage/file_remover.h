#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <string>

#include "runtime/environment.h"
#include "storage/storage_options.h"

namespace hexad::storage {

struct ObsoleteFile {
  std::string name;
  // The handle that readers share. Null if the file is not open.
  std::shared_ptr<File> file;
};

// Removes files, and frees their blocks a little at a time. Freeing a whole file at once makes a file system that is
// mounted with `discard` stall the device, and every WAL on it, for milliseconds. See journal/decisions/wal_latency.md.
//
// It belongs to the main loop. Once it has removed a file, it must live as long as the process.
class FileRemover {
 public:
  FileRemover(Environment& environment, const StorageOptions& options);

  // Unlinks the file, and truncates it later, after every other holder has released the handle. A power loss may bring
  // the name back with part of the contents, so the durable manifest must not need the file. Suspends. A file that
  // is missing or cannot be removed is no error.
  void RemoveFile(ObsoleteFile obsolete_file);
  // While set, blocks are freed at once.
  void SetIsUrgent(bool is_urgent) { is_urgent_ = is_urgent; }

 private:
  struct UnlinkedFile {
    std::shared_ptr<File> file;
    uint64_t size;
  };

  void AddUnlinkedFile(ObsoleteFile obsolete_file);
  void TruncateFiles();
  [[nodiscard]] Duration GetStepInterval() const;

  Environment& environment_;
  const StorageOptions& options_;
  // TruncateFiles runs while this is not empty.
  std::list<UnlinkedFile> unlinked_files_;
  uint64_t unlinked_bytes_ = 0;
  bool is_urgent_ = false;
};

}  // namespace hexad::storage
