#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <mutex>
#include <string>

#include "runtime/disk.h"

namespace hexad::storage {

class CachedFile;

// Bounds the number of open page files, by closing the least recently used. Any loop may use it. It must outlive its
// handles.
class OpenFileCache {
 public:
  // The other half of the disk's limit is for the WAL, and for files that are being written or truncated.
  explicit OpenFileCache(Disk& disk) : disk_(disk), capacity_(disk.GetOpenFileLimit() / 2) {}

  // Returns a handle of a durable file, without opening it. `open_file` may be null.
  std::shared_ptr<CachedFile> CreateHandle(std::string name, std::unique_ptr<File> open_file = nullptr);

 private:
  friend class CachedFile;

  // Requires `mutex_`. Returns the file that it has evicted, if any, to be closed after the mutex is released.
  std::shared_ptr<File> InsertFile(CachedFile& handle, std::unique_ptr<File> file);

  Disk& disk_;
  const size_t capacity_;
  // Of the last file that was opened. All are on one file system.
  std::atomic<size_t> read_alignment_ = kDiskBlockBytes;
  std::mutex mutex_;
  // The handles that are open and not pinned, least recently used first.
  std::list<CachedFile*> open_handles_;
};

// A direct file that each operation opens if it must. An operation is NotFound if the file is gone. It is for reading
// and truncating only, because a descriptor must stay open until its writes are synced.
class CachedFile final : public File {
 public:
  CachedFile(OpenFileCache& cache, std::string name) : cache_(cache), name_(std::move(name)) {}
  ~CachedFile() override;

  // Keeps the file open from now on, so that the handle survives its removal. Suspends if it must.
  absl::Status PinDescriptor() { return AcquireFile(/*should_pin=*/true).status(); }

  absl::Status Read(std::span<const ReadRequest> requests) override;
  void StartRead(const ReadRequest& request, ReadCallback callback) override;
  [[nodiscard]] size_t GetReadAlignment() const override { return cache_.read_alignment_; }
  absl::Status Resize(uint64_t size) override;
  absl::StatusOr<uint64_t> GetSize() override;

  absl::Status Write(std::span<const WriteRequest> /*requests*/) override { return RefuseWrite(); }
  absl::Status Sync() override { return RefuseWrite(); }
  absl::Status WriteDurably(const WriteRequest& /*request*/) override { return RefuseWrite(); }
  absl::Status PunchHole(uint64_t /*offset*/, uint64_t /*size*/) override { return RefuseWrite(); }
  absl::Status Allocate(uint64_t /*size*/) override { return RefuseWrite(); }

 private:
  friend class OpenFileCache;

  absl::StatusOr<std::shared_ptr<File>> AcquireFile(bool should_pin = false);
  [[nodiscard]] absl::Status RefuseWrite() const;

  OpenFileCache& cache_;
  const std::string name_;
  // The cache's mutex guards the members below. `position_` is valid if the file is open and not pinned.
  std::shared_ptr<File> file_;
  bool is_pinned_ = false;
  std::list<CachedFile*>::iterator position_;
};

}  // namespace hexad::storage
