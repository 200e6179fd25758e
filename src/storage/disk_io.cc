#include "storage/disk_io.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <boost/align/aligned_alloc.hpp>
#include <boost/align/aligned_delete.hpp>
#include <tuple>

#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::storage {
namespace {

// Reading this many unneeded bytes costs about as much as one more request.
constexpr uint64_t kMaxMergedGapBytes = 8 << 10;
// The reads of that many files share one submission.
constexpr size_t kMaxConcurrentFiles = 64;
// The delays before the attempts after the first. In total they are well below `disk_stall_timeout`.
constexpr std::array kReadRetryDelays = {1ms, 10ms, 40ms, 100ms, 200ms};
constexpr Duration kSpacePollPeriod = 100ms;

bool TryRead(File& file, std::span<const ReadRequest> requests) {
  const absl::Status status = ReadWithRetries(file, requests);
  if (!status.ok()) spdlog::error("disk read failed: {}", status.ToString());
  return status.ok();
}

// Reads extents[index] into contents[index] for each of `indexes`, which are in one file and ordered by offset.
void ReadFileExtents(std::span<const Extent> extents, std::span<const size_t> indexes,
                     std::vector<std::string>& contents) {
  struct Range {
    uint64_t begin;
    uint64_t end;
    size_t buffer_offset;
  };
  std::vector<Range> ranges;
  std::vector<size_t> buffer_offsets;
  size_t buffer_bytes = 0;
  for (const size_t index : indexes) {
    const Extent& extent = extents[index];
    const uint64_t begin = RoundDownToBlock(extent.offset);
    if (ranges.empty() || begin > ranges.back().end + kMaxMergedGapBytes) {
      ranges.push_back({begin, begin, buffer_bytes});
    }
    Range& range = ranges.back();
    range.end = std::max(range.end, RoundUpToBlock(extent.offset + extent.size));
    buffer_bytes = range.buffer_offset + (range.end - range.begin);
    buffer_offsets.push_back(range.buffer_offset + (extent.offset - range.begin));
  }

  // Not initialized, because the reads fill it.
  const std::unique_ptr<char, boost::alignment::aligned_delete> memory(
      static_cast<char*>(boost::alignment::aligned_alloc(kDiskBlockBytes, std::max(buffer_bytes, kDiskBlockBytes))));
  HEXAD_CHECK(memory != nullptr, "cannot allocate {} bytes", buffer_bytes);
  const std::span buffer(memory.get(), buffer_bytes);
  std::vector<ReadRequest> requests;
  requests.reserve(ranges.size());
  for (const Range& range : ranges) {
    requests.push_back({range.begin, buffer.subspan(range.buffer_offset, range.end - range.begin)});
  }
  if (!TryRead(*extents[indexes.front()].file, requests)) return;
  for (size_t rank = 0; rank < indexes.size(); ++rank) {
    contents[indexes[rank]].assign(buffer.data() + buffer_offsets[rank], extents[indexes[rank]].size);
  }
}

}  // namespace

void ExitOnDiskError(Environment& environment, const absl::Status& status, std::string_view file_name) {
  if (status.ok()) [[likely]] {
    return;
  }
  environment.ExitProcess(fmt::format("storage node stops: {} on {}: {}",
                                      absl::IsResourceExhausted(status) ? "the disk is full" : "disk operation failed",
                                      file_name, status.ToString()));
}

absl::Status RetryWhileDiskIsFull(absl::FunctionRef<absl::Status()> operation) {
  absl::Status status = operation();
  if (!absl::IsResourceExhausted(status)) return status;
  RecordProbe("storage.operation_awaits_space");
  spdlog::error("the disk is full, and the node waits for space: {}", GetMessage(status));
  for (; absl::IsResourceExhausted(status); status = operation()) Sleep(kSpacePollPeriod);
  return status;
}

std::shared_ptr<File> OpenDirectFile(Environment& environment, const std::string& name) {
  absl::StatusOr<std::unique_ptr<File>> file = environment.GetDisk().OpenFile(name, FileMode::kDirect);
  ExitOnDiskError(environment, file.status(), name);
  return *std::move(file);
}

bool IsResourceShortage(const absl::Status& status) {
  return absl::IsResourceExhausted(status) || absl::IsUnavailable(status);
}

absl::Status ReadWithRetries(File& file, std::span<const ReadRequest> requests) {
  absl::Status status = file.Read(requests);
  for (const Duration delay : kReadRetryDelays) {
    if (status.ok() || absl::IsNotFound(status)) break;
    RecordProbe("storage.read_retried");
    if (delay == kReadRetryDelays.front()) spdlog::warn("repeating a disk read: {}", GetMessage(status));
    Sleep(delay);
    status = file.Read(requests);
  }
  return status;
}

absl::StatusOr<AlignedBuffer> ReadBlocks(File& file, uint64_t offset, size_t size) {
  AlignedBuffer buffer(RoundUpToBlock(size), '\0');
  if (size > 0) HEXAD_RETURN_IF_ERROR(ReadWithRetries(file, {{ReadRequest{offset, buffer}}}));
  buffer.resize(size);
  return buffer;
}

std::vector<std::string> ReadExtents(std::span<const Extent> extents) {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < extents.size(); ++index) {
    if (extents[index].file != nullptr) indexes.push_back(index);
  }
  std::ranges::sort(indexes, {},
                    [&](size_t index) { return std::tuple(extents[index].file_number, extents[index].offset, index); });
  std::vector<std::span<const size_t>> files;
  for (auto begin = indexes.begin(); begin != indexes.end();) {
    const auto end = std::find_if(
        begin, indexes.end(), [&](size_t index) { return extents[index].file_number != extents[*begin].file_number; });
    files.emplace_back(begin, end);
    begin = end;
  }

  std::vector<std::string> contents(extents.size());
  const auto read_file = [&](size_t file_index) { ReadFileExtents(extents, files[file_index], contents); };
  if (files.size() == 1) read_file(0);
  if (files.size() > 1) RunConcurrently(files.size(), kMaxConcurrentFiles, read_file);
  return contents;
}

std::string_view ReadExtent(const Extent& extent, std::span<char> buffer) {
  const uint64_t begin = RoundDownToBlock(extent.offset);
  const size_t size = RoundUpToBlock(extent.offset + extent.size) - begin;
  HEXAD_CHECK(size <= buffer.size());
  const ReadRequest request{begin, buffer.first(size)};
  if (!TryRead(*extent.file, {&request, 1})) return {};
  return {buffer.data() + (extent.offset - begin), extent.size};
}

}  // namespace hexad::storage
