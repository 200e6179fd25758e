#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "absl/functional/any_invocable.h"
#include "absl/status/statusor.h"

namespace hexad {

// Direct I/O needs buffers, offsets and sizes aligned to this. A power loss tears writes at no finer granularity
// than 512 bytes.
inline constexpr size_t kDiskBlockBytes = 4096;

struct ReadRequest {
  uint64_t offset;
  std::span<char> buffer;
};

struct WriteRequest {
  uint64_t offset;
  std::span<const char> data;
};

// Every operation but StartRead suspends, and may be called from any loop, concurrently. The requests of one call run
// in parallel. A full disk is ResourceExhausted. Until Sync returns, a power loss may keep any subset of the written
// sectors.
class File {
 public:
  using ReadCallback = absl::AnyInvocable<void(absl::Status)>;

  virtual ~File() = default;

  // Holes and bytes past the end of the file read as zero.
  virtual absl::Status Read(std::span<const ReadRequest> requests) = 0;
  // The same with no fiber, for many reads at once. Those that a loop starts together share one system call, also if
  // their files differ. `callback` runs later on this loop, and must not suspend. The file must live until then.
  virtual void StartRead(const ReadRequest& request, ReadCallback callback);
  // What the offset and size of a direct read must be multiples of. It divides kDiskBlockBytes. Does not suspend.
  [[nodiscard]] virtual size_t GetReadAlignment() const { return kDiskBlockBytes; }
  virtual absl::Status Write(std::span<const WriteRequest> requests) = 0;
  // fdatasync. After a failure, unsynced data may be lost even if a later Sync succeeds.
  virtual absl::Status Sync() = 0;
  // Write followed by Sync, in one submission unless it extends the file.
  virtual absl::Status WriteDurably(const WriteRequest& request) = 0;
  virtual absl::Status PunchHole(uint64_t offset, uint64_t size) = 0;
  // Grows the file to at least `size` bytes and, where the file system can, reserves their blocks without writing them.
  virtual absl::Status Allocate(uint64_t size) = 0;
  virtual absl::Status Resize(uint64_t size) = 0;
  virtual absl::StatusOr<uint64_t> GetSize() = 0;
};

// kDirectExisting is kDirect, but a file that does not exist is NotFound.
enum class FileMode { kBuffered, kDirect, kDirectExisting };

struct DiskSpace {
  uint64_t capacity_bytes;
  uint64_t available_bytes;
};

// The process's data directory, which is flat. Every operation may suspend. Creations, renames and removals are
// durable only after SyncDirectory.
class Disk {
 public:
  virtual ~Disk() = default;

  // Creates the file if it does not exist and `mode` allows it. Unavailable if the process is out of descriptors.
  virtual absl::StatusOr<std::unique_ptr<File>> OpenFile(const std::string& name, FileMode mode) = 0;
  virtual absl::Status RenameFile(const std::string& old_name, const std::string& new_name) = 0;
  virtual absl::Status RemoveFile(const std::string& name) = 0;
  // Sorted by name.
  virtual absl::StatusOr<std::vector<std::string>> ListFiles() = 0;
  virtual absl::Status SyncDirectory() = 0;
  virtual absl::StatusOr<DiskSpace> GetSpace() = 0;
  // How many files may be open at once, leaving descriptors for connections. Does not suspend.
  [[nodiscard]] virtual size_t GetOpenFileLimit() const = 0;
};

}  // namespace hexad
