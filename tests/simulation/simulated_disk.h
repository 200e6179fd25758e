#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/btree_map.h"
#include "runtime/disk.h"
#include "simulation/scheduler.h"

namespace hexad::simulation {

struct DiskOptions {
  LatencyModel access_latency{20us, 200us};
  LatencyModel sync_latency{100us, 1ms};
  uint64_t capacity_bytes = uint64_t{1} << 40;
  // What other programs occupy. It counts as used.
  uint64_t foreign_bytes = 0;
  // As on a copy-on-write file system: a full disk also refuses overwrites, new files, renames and removals.
  bool is_copy_on_write = false;
  // Reported, and not enforced.
  size_t open_file_limit = 256;
};

// Failures with EIO. They belong to the disk, so they outlast processes and power losses.
struct IoErrors {
  // Transient: this many of the next reads fail.
  size_t next_read_count = 0;
  // Lasting, until the errors are replaced: each read or write fails with this probability.
  double read_probability = 0;
  double write_probability = 0;
  // Only the files that were opened under a name with this prefix are affected.
  std::string name_prefix;
  // Only the requests that start below this offset are affected, as by bad sectors.
  uint64_t end_offset = UINT64_MAX;
};

// A machine's data directory: a volatile cache, which outlives processes, above durable contents. The methods that
// are not in Disk take effect at once and never suspend.
class SimulatedDisk : public Disk {
  using Block = std::array<char, kDiskBlockBytes>;

 public:
  // Blocks are immutable and shared, so a copy is cheap. A null block is allocated and holds zeros.
  struct FileImage {
    absl::btree_map<uint64_t, std::shared_ptr<const Block>> blocks;
    uint64_t size = 0;
  };
  using Snapshot = std::map<std::string, FileImage>;
  // Receives each written range when a sync has made it durable.
  using SyncObserver = std::function<void(std::string_view data)>;

  SimulatedDisk(Scheduler& scheduler, const DiskOptions& options) : scheduler_(scheduler), options_(options) {}

  absl::StatusOr<std::unique_ptr<File>> OpenFile(const std::string& name, FileMode mode) override;
  absl::Status RenameFile(const std::string& old_name, const std::string& new_name) override;
  absl::Status RemoveFile(const std::string& name) override;
  absl::StatusOr<std::vector<std::string>> ListFiles() override;
  absl::Status SyncDirectory() override;
  absl::StatusOr<DiskSpace> GetSpace() override;
  [[nodiscard]] size_t GetOpenFileLimit() const override { return options_.open_file_limit; }

  // Latencies and the capacity may be changed at any time. Beyond the capacity, allocating a block fails.
  DiskOptions& GetOptions() { return options_; }
  [[nodiscard]] uint64_t GetUsedBytes() const;
  // The least that GetSpace has reported, or 0 once an operation has failed for lack of space.
  [[nodiscard]] uint64_t GetMinAvailableBytes() const { return min_available_bytes_; }
  [[nodiscard]] uint64_t GetOperationCount() const { return operation_count_; }
  // The most handles that have existed at once. It includes those of killed processes.
  [[nodiscard]] size_t GetPeakOpenFileCount() const { return peak_open_file_count_; }
  // The names and sizes of the files.
  [[nodiscard]] std::map<std::string, uint64_t> GetFileSizes() const;
  void SetSyncObserver(SyncObserver observer) { sync_observer_ = std::move(observer); }
  // `observer` runs in the calling fiber at the start of every operation, for example to crash at a given step.
  void SetOperationObserver(std::function<void()> observer) { operation_observer_ = std::move(observer); }

  // No operation completes for `duration`.
  void Stall(Duration duration);
  // The next file sync fails and drops the unsynced data. As on Linux, a buffered file still reads that data from
  // the cache until the power is lost, and later syncs succeed. A direct file may too, from the device's cache.
  void SetNextSyncFails(bool fails) { next_sync_fails_ = fails; }
  // Replaces the previous errors, so SetIoErrors({}) repairs the disk. No stored byte changes.
  void SetIoErrors(IoErrors errors) { io_errors_ = std::move(errors); }
  [[nodiscard]] uint64_t GetIoErrorCount() const { return io_error_count_; }
  // Removes a file durably, as an operator or fsck would. Open handles keep working.
  void LoseFile(const std::string& name);
  // Replaces a file's contents, in the cache and durably. Open handles keep the old ones.
  void ReplaceContents(const std::string& name, const FileImage& image);
  // Inverts one byte, in the cache and durably.
  void CorruptByte(const std::string& name, uint64_t offset);
  // Corrupts a random byte of a random written block. Returns the file's name, or "" if no block is written.
  std::string CorruptRandomBlock();

  // The methods below require that no process is using the disk.

  // Keeps none, all, or a random subset of each file's unsynced sectors, and a prefix of the unsynced directory
  // changes.
  void LosePower();
  void Wipe() { RestoreSnapshot({}); }
  void RestoreSnapshot(const Snapshot& snapshot);

  // The durable contents.
  [[nodiscard]] Snapshot TakeSnapshot() const;

 private:
  class Inode;
  class OpenedFile;
  using Directory = std::map<std::string, std::shared_ptr<Inode>>;

  void BeginOperation();
  [[nodiscard]] absl::Status CheckCopyOnWriteSpace(std::string_view operation);
  absl::Status RefuseForLackOfSpace(std::string_view operation);
  absl::Status InjectIoError(const std::string& name, uint64_t offset, bool is_read);
  void WaitForDevice(const LatencyModel& latency);
  void RecordDirectoryChange() { unsynced_directories_.emplace(++directory_version_, directory_); }

  Scheduler& scheduler_;
  DiskOptions options_;
  Directory directory_;
  Directory durable_directory_;
  // The directory after each unsynced change, by version.
  std::map<uint64_t, Directory> unsynced_directories_;
  uint64_t directory_version_ = 0;

  Duration stall_end_time_{};
  bool next_sync_fails_ = false;
  IoErrors io_errors_;
  uint64_t io_error_count_ = 0;
  // Each handle holds a reference, as it may outlive the disk.
  std::shared_ptr<bool> handle_token_ = std::make_shared<bool>();
  size_t peak_open_file_count_ = 0;
  uint64_t min_available_bytes_ = UINT64_MAX;
  uint64_t operation_count_ = 0;
  SyncObserver sync_observer_;
  std::function<void()> operation_observer_;
};

}  // namespace hexad::simulation
