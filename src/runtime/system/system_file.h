#pragma once

#include <atomic>
#include <cstdint>
#include <span>
#include <string>

#include "runtime/disk.h"
#include "runtime/system/blocking_pool.h"
#include "runtime/system/disk_executor.h"
#include "runtime/system/file_descriptor.h"

namespace hexad {

// Any loop may use it.
class SystemFile final : public File {
 public:
  // Blocks.
  SystemFile(FileDescriptor descriptor, std::string path, FileMode mode, BlockingPool& pool, bool use_io_uring);
  ~SystemFile() override;

  absl::Status Read(std::span<const ReadRequest> requests) override;
  void StartRead(const ReadRequest& request, ReadCallback callback) override;
  [[nodiscard]] size_t GetReadAlignment() const override { return read_alignment_; }
  absl::Status Write(std::span<const WriteRequest> requests) override;
  absl::Status Sync() override;
  absl::Status WriteDurably(const WriteRequest& request) override;
  absl::Status PunchHole(uint64_t offset, uint64_t size) override;
  absl::Status Allocate(uint64_t size) override;
  absl::Status Resize(uint64_t size) override;
  absl::StatusOr<uint64_t> GetSize() override;

 private:
  [[nodiscard]] DiskOperation MakeWrite(DiskOperation::Kind kind, const WriteRequest& request) const;
  void ExecuteOperations(std::span<DiskOperation> operations);
  // Executes reads or writes, and continues each partial one until it is complete.
  absl::Status TransferFully(std::span<DiskOperation> operations);
  absl::Status WriteZeros(uint64_t offset, uint64_t size);
  void RaiseKnownSize(uint64_t size);

  FileDescriptor descriptor_;
  const std::string path_;
  const FileMode mode_;
  BlockingPool& pool_;
  const bool use_io_uring_;
  const size_t read_alignment_;

  // Equal when every completed modification is durable. They start unequal, because a previous process may have left
  // unsynced data in the page cache.
  std::atomic<uint64_t> modification_count_ = 1;
  std::atomic<uint64_t> synced_modification_count_ = 0;
  // The file is at least this long.
  std::atomic<uint64_t> known_size_ = 0;
};

}  // namespace hexad
