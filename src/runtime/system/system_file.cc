#include "runtime/system/system_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "absl/container/inlined_vector.h"
#include "runtime/check.h"
#include "runtime/experiment.h"
#include "runtime/polling_hints.h"
#include "runtime/fiber.h"

namespace hexad {
namespace {

using Kind = DiskOperation::Kind;
using OperationList = absl::InlinedVector<DiskOperation, 4>;

// Linux reports it from 6.1 on. Most disks take 512 bytes, which saves a quarter of the bytes of a page's read.
size_t FindReadAlignment([[maybe_unused]] int descriptor) {
#ifdef STATX_DIOALIGN
  struct statx attributes{};
  if (statx(descriptor, "", AT_EMPTY_PATH, STATX_DIOALIGN, &attributes) == 0 &&
      (attributes.stx_mask & STATX_DIOALIGN) != 0 && attributes.stx_dio_offset_align > 0) {
    return std::min<size_t>(attributes.stx_dio_offset_align, kDiskBlockBytes);
  }
#endif
  return kDiskBlockBytes;
}

}  // namespace

SystemFile::SystemFile(FileDescriptor descriptor, std::string path, FileMode mode, BlockingPool& pool,
                       bool use_io_uring)
    : descriptor_(std::move(descriptor)),
      path_(std::move(path)),
      mode_(mode),
      pool_(pool),
      use_io_uring_(use_io_uring),
      read_alignment_(FindReadAlignment(descriptor_.GetNumber())) {}

SystemFile::~SystemFile() {
  // Closing a removed file frees its blocks, which can take long.
  pool_.SubmitTask([descriptor = std::move(descriptor_)] {});
}

DiskOperation SystemFile::MakeWrite(Kind kind, const WriteRequest& request) const {
  return {kind, descriptor_.GetNumber(), request.offset, {const_cast<char*>(request.data.data()), request.data.size()}};
}

void SystemFile::ExecuteOperations(std::span<DiskOperation> operations) {
  if (!use_io_uring_ || experiment::Get(experiment::kPool) || !TryExecuteInRing(operations)) {
    return ExecuteInPool(pool_, operations);
  }
  for (DiskOperation& operation : operations) {
    if (operation.result == kNoKernelWorker) ExecuteInPool(pool_, {&operation, 1});
  }
}

absl::Status SystemFile::TransferFully(std::span<DiskOperation> operations) {
  while (!operations.empty()) {
    ExecuteOperations(operations);
    size_t partial_count = 0;
    for (DiskOperation operation : operations) {
      if (operation.result == -EINTR || operation.result == -EAGAIN) {
        operations[partial_count++] = operation;
        continue;
      }
      const bool is_read = operation.kind == Kind::kRead;
      if (operation.result < 0) {
        return MakeFileError(-operation.result, is_read ? "read" : "write", path_);
      }
      operation.offset += operation.result;
      operation.buffer = operation.buffer.subspan(operation.result);
      // A direct read cannot continue from an unaligned offset, and stops at one only at the end of the file.
      const bool is_direct = mode_ != FileMode::kBuffered;
      if (is_read && (operation.result == 0 || (is_direct && operation.result % read_alignment_ != 0))) {
        std::ranges::fill(operation.buffer, 0);
      } else if (!operation.buffer.empty()) {
        operations[partial_count++] = operation;
      }
    }
    operations = operations.first(partial_count);
  }
  return absl::OkStatus();
}

absl::Status SystemFile::Read(std::span<const ReadRequest> requests) {
  OperationList operations;
  for (const ReadRequest& request : requests) {
    operations.push_back({Kind::kRead, descriptor_.GetNumber(), request.offset, request.buffer});
  }
  return TransferFully(operations);
}

void SystemFile::StartRead(const ReadRequest& request, ReadCallback callback) {
  if (!use_io_uring_ || !IsRingAvailable()) return File::StartRead(request, std::move(callback));
  StartInRing({Kind::kRead, descriptor_.GetNumber(), request.offset, request.buffer},
              [this, request, callback = std::move(callback)](int64_t result) mutable {
                if (std::cmp_equal(result, request.buffer.size())) return callback(absl::OkStatus());
                if (result < 0 && result != -EINTR && result != -EAGAIN && result != kNoKernelWorker) {
                  return callback(MakeFileError(static_cast<int>(-result), "read", path_));
                }
                // Read continues a partial transfer, and handles the end of the file.
                File::StartRead(request, std::move(callback));
              });
}

absl::Status SystemFile::Write(std::span<const WriteRequest> requests) {
  OperationList operations;
  for (const WriteRequest& request : requests) {
    operations.push_back(MakeWrite(Kind::kWrite, request));
  }
  absl::Status status = TransferFully(operations);
  ++modification_count_;
  for (const WriteRequest& request : requests) {
    if (status.ok() && !request.data.empty()) {
      RaiseKnownSize(request.offset + request.data.size());
    }
  }
  return status;
}

absl::Status SystemFile::Sync() {
  const uint64_t covered_count = modification_count_;
  DiskOperation operation{Kind::kSync, descriptor_.GetNumber()};
  ExecuteOperations({&operation, 1});
  if (operation.result < 0) {
    return MakeFileError(-operation.result, "sync", path_);
  }
  // If concurrent calls store out of order, the count is too low, which costs only one more Sync.
  synced_modification_count_ = covered_count;
  return absl::OkStatus();
}

absl::Status SystemFile::WriteDurably(const WriteRequest& request) {
  // RWF_DSYNC covers only its own range, so it equals Write and Sync only if the rest of the file is durable. And on
  // ext4 before Linux 6.1.64 and 6.7 (commit 91562895f803), a direct write is synced before it updates the file's size.
  if (request.offset + request.data.size() > known_size_ || synced_modification_count_ != modification_count_) {
    HEXAD_RETURN_IF_ERROR(Write({&request, 1}));
    return Sync();
  }
  DiskOperation operation = MakeWrite(Kind::kDurableWrite, request);
  absl::Status status = TransferFully({&operation, 1});
  if (!status.ok()) {
    ++modification_count_;
  }
  return status;
}

absl::Status SystemFile::PunchHole(uint64_t offset, uint64_t size) {
  if (size == 0) {
    return absl::OkStatus();
  }
  const int error_number = pool_.RunFunction([&] {
    return fallocate(descriptor_.GetNumber(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, size) == 0 ? 0
                                                                                                             : errno;
  });
  ++modification_count_;
  if (error_number == EOPNOTSUPP) {
    return WriteZeros(offset, size);
  }
  return error_number == 0 ? absl::OkStatus() : MakeFileError(error_number, "punch a hole in", path_);
}

absl::Status SystemFile::WriteZeros(uint64_t offset, uint64_t size) {
  alignas(kDiskBlockBytes) static char zeros[size_t{1} << 20];
  HEXAD_ASSIGN_OR_RETURN(const uint64_t file_size, GetSize());
  for (const uint64_t end = std::min(offset + size, file_size); offset < end; offset += sizeof(zeros)) {
    const WriteRequest request{offset, {zeros, std::min(sizeof(zeros), end - offset)}};
    HEXAD_RETURN_IF_ERROR(Write({&request, 1}));
  }
  return absl::OkStatus();
}

absl::Status SystemFile::Allocate(uint64_t size) {
  const int error_number =
      pool_.RunFunction([&] { return size == 0 || fallocate(descriptor_.GetNumber(), 0, 0, size) == 0 ? 0 : errno; });
  ++modification_count_;
  if (error_number == EINTR) {
    return Allocate(size);
  }
  if (error_number == EOPNOTSUPP) {
    HEXAD_ASSIGN_OR_RETURN(const uint64_t old_size, GetSize());
    return Resize(std::max(old_size, size));
  }
  if (error_number != 0) {
    return MakeFileError(error_number, "allocate", path_);
  }
  RaiseKnownSize(size);
  return absl::OkStatus();
}

// If concurrent calls store out of order, the size is too low, which costs only one more Sync.
void SystemFile::RaiseKnownSize(uint64_t size) {
  if (size > known_size_) {
    known_size_ = size;
  }
}

absl::Status SystemFile::Resize(uint64_t size) {
  absl::Status status = pool_.RunFunction([&] {
    return ftruncate(descriptor_.GetNumber(), size) == 0 ? absl::OkStatus() : MakeFileError(errno, "resize", path_);
  });
  ++modification_count_;
  known_size_ = status.ok() ? size : 0;
  return status;
}

absl::StatusOr<uint64_t> SystemFile::GetSize() {
  return pool_.RunFunction([&]() -> absl::StatusOr<uint64_t> {
    struct stat attributes{};
    if (fstat(descriptor_.GetNumber(), &attributes) != 0) {
      return MakeFileError(errno, "stat", path_);
    }
    RaiseKnownSize(attributes.st_size);
    return attributes.st_size;
  });
}

}  // namespace hexad
