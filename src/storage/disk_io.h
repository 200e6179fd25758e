// Direct I/O functions shared by the WAL and the page store.
#pragma once

#include <boost/align/aligned_allocator.hpp>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "runtime/environment.h"

namespace hexad::storage {

// Aligned for direct I/O whenever it holds at least a block.
using AlignedBuffer =
    std::basic_string<char, std::char_traits<char>, boost::alignment::aligned_allocator<char, kDiskBlockBytes>>;

constexpr uint64_t RoundDownToBlock(uint64_t bytes) { return bytes / kDiskBlockBytes * kDiskBlockBytes; }
constexpr uint64_t RoundUpToBlock(uint64_t bytes) { return RoundDownToBlock(bytes + kDiskBlockBytes - 1); }

// Ends the process unless `status` is OK. A failed write or sync is never retried, because the kernel may have
// dropped the data and still report success for the retry.
void ExitOnDiskError(Environment& environment, const absl::Status& status, std::string_view file_name);

// Repeats `operation` for as long as it finds the disk full, and logs that once. It must be safe to repeat, as a whole
// write with its sync is. Suspends.
absl::Status RetryWhileDiskIsFull(absl::FunctionRef<absl::Status()> operation);

// Opens or creates a file for direct I/O, or ends the process. Suspends.
std::shared_ptr<File> OpenDirectFile(Environment& environment, const std::string& name);

// True if the disk is full or the process is out of descriptors. Neither says anything about stored data.
bool IsResourceShortage(const absl::Status& status);

// Repeats a failed read for about a third of a second. Never returns DataLoss: an I/O error does not prove that the
// stored bytes are wrong. Suspends.
absl::Status ReadWithRetries(File& file, std::span<const ReadRequest> requests);

struct FileRead {
  File* file = nullptr;
  ReadRequest request{};
};

// Submits all of `reads` at once, and repeats each that fails as ReadWithRetries does. Calls `handle_result`, which may
// suspend, in this fiber and in the order of completion. Suspends.
void ReadInParallel(std::span<const FileRead> reads, absl::FunctionRef<void(size_t index, bool is_read)> handle_result);

// Reads `size` bytes from a block-aligned `offset`, with retries. Suspends.
absl::StatusOr<AlignedBuffer> ReadBlocks(File& file, uint64_t offset, size_t size);

struct Extent {
  // Null for an extent that needs no read.
  std::shared_ptr<File> file;
  // Equal for extents of the same file.
  uint64_t file_number = 0;
  uint64_t offset = 0;
  size_t size = 0;
};

// Reads unaligned extents in parallel, merging those that are close. An extent that cannot be read despite retries
// is returned empty. Suspends unless every `file` is null.
std::vector<std::string> ReadExtents(std::span<const Extent> extents);
// The same without copying. Calls `visit` for each extent in order, once all have been read.
void VisitExtents(std::span<const Extent> extents, absl::FunctionRef<void(size_t index, std::string_view)> visit);

// The read of the blocks that hold one extent.
struct ExtentRead {
  // `extent` has a file, and outlives this. `buffer` is aligned, and has room for the extent's blocks.
  ExtentRead(const Extent& extent, std::span<char> buffer);

  FileRead read;
  // The extent within the buffer.
  std::string_view contents;
};

}  // namespace hexad::storage
