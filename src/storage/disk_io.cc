#include "storage/disk_io.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <boost/align/aligned_alloc.hpp>
#include <boost/align/aligned_delete.hpp>
#include <tuple>

#include "absl/container/inlined_vector.h"
#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "runtime/synchronization.h"

namespace hexad::storage {
namespace {

// Reading this many unneeded bytes costs about as much as one more request.
constexpr uint64_t kMaxMergedGapBytes = 8 << 10;
// The delays before the attempts after the first. In total they are well below `disk_stall_timeout`.
constexpr std::array kReadRetryDelays = {1ms, 10ms, 40ms, 100ms, 200ms};
constexpr Duration kSpacePollPeriod = 100ms;

// `status` is the result of the first attempt.
absl::Status RetryRead(absl::Status status, File& file, std::span<const ReadRequest> requests) {
  for (const Duration delay : kReadRetryDelays) {
    if (status.ok() || absl::IsNotFound(status)) break;
    RecordProbe("storage.read_retried");
    if (delay == kReadRetryDelays.front()) spdlog::warn("repeating a disk read: {}", GetMessage(status));
    Sleep(delay);
    status = file.Read(requests);
  }
  return status;
}

// A part of a file that a direct read can take.
struct BlockRange {
  explicit BlockRange(const Extent& extent) {
    const size_t alignment = extent.file->GetReadAlignment();
    begin = extent.offset / alignment * alignment;
    end = (extent.offset + extent.size + alignment - 1) / alignment * alignment;
  }

  uint64_t begin;
  uint64_t end;
};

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
  return RetryRead(file.Read(requests), file, requests);
}

void ReadInParallel(std::span<const FileRead> reads, absl::FunctionRef<void(size_t, bool)> handle_result) {
  absl::InlinedVector<std::pair<size_t, bool>, 4> results;
  results.reserve(reads.size());
  Event result_event;
  const auto finish_read = [&](size_t index, const absl::Status& status) {
    if (!status.ok()) spdlog::error("disk read failed: {}", status.ToString());
    results.emplace_back(index, status.ok());
    result_event.Notify();
  };
  const auto handle_first_attempt = [&](size_t index, const absl::Status& status) {
    if (status.ok()) return finish_read(index, status);
    Spawn(
        [&, index, status] { finish_read(index, RetryRead(status, *reads[index].file, {&reads[index].request, 1})); });
  };
  for (size_t index = 0; index < reads.size(); ++index) {
    reads[index].file->StartRead(reads[index].request, [&handle_first_attempt, index](const absl::Status& status) {
      handle_first_attempt(index, status);
    });
  }
  for (size_t rank = 0; rank < reads.size(); ++rank) {
    while (rank == results.size()) result_event.Wait();
    handle_result(results[rank].first, results[rank].second);
  }
}

absl::StatusOr<AlignedBuffer> ReadBlocks(File& file, uint64_t offset, size_t size) {
  AlignedBuffer buffer(RoundUpToBlock(size), '\0');
  if (size > 0) HEXAD_RETURN_IF_ERROR(ReadWithRetries(file, {{ReadRequest{offset, buffer}}}));
  buffer.resize(size);
  return buffer;
}

std::vector<std::string> ReadExtents(std::span<const Extent> extents) {
  std::vector<std::string> contents(extents.size());
  VisitExtents(extents, [&](size_t index, std::string_view bytes) { contents[index] = bytes; });
  return contents;
}

void VisitExtents(std::span<const Extent> extents, absl::FunctionRef<void(size_t, std::string_view)> visit) {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < extents.size(); ++index) {
    if (extents[index].file != nullptr) indexes.push_back(index);
  }
  std::ranges::sort(indexes, {},
                    [&](size_t index) { return std::tuple(extents[index].file_number, extents[index].offset, index); });

  // Each read covers indexes[first_rank] up to the next read's first extent.
  struct MergedRead {
    BlockRange range;
    size_t first_rank;
  };
  std::vector<MergedRead> merged_reads;
  for (size_t rank = 0; rank < indexes.size(); ++rank) {
    const Extent& extent = extents[indexes[rank]];
    const BlockRange range(extent);
    if (rank > 0 && extent.file_number == extents[indexes[rank - 1]].file_number &&
        range.begin <= merged_reads.back().range.end + kMaxMergedGapBytes) {
      merged_reads.back().range.end = std::max(merged_reads.back().range.end, range.end);
    } else {
      merged_reads.push_back({range, rank});
    }
  }

  size_t buffer_bytes = kDiskBlockBytes;
  for (const MergedRead& merged : merged_reads) buffer_bytes += RoundUpToBlock(merged.range.end - merged.range.begin);
  // Not initialized, because the reads fill it.
  const std::unique_ptr<char, boost::alignment::aligned_delete> buffer(
      static_cast<char*>(boost::alignment::aligned_alloc(kDiskBlockBytes, buffer_bytes)));
  HEXAD_CHECK(buffer != nullptr, "cannot allocate {} bytes", buffer_bytes);
  std::vector<FileRead> reads;
  reads.reserve(merged_reads.size());
  for (char* position = buffer.get(); const auto& [range, first_rank] : merged_reads) {
    reads.push_back({extents[indexes[first_rank]].file.get(), {range.begin, {position, range.end - range.begin}}});
    position += RoundUpToBlock(range.end - range.begin);
  }

  absl::InlinedVector<std::string_view, 4> contents(extents.size());
  ReadInParallel(reads, [&](size_t read_index, bool is_read) {
    const ReadRequest& request = reads[read_index].request;
    const size_t end_rank = read_index + 1 < reads.size() ? merged_reads[read_index + 1].first_rank : indexes.size();
    for (size_t rank = merged_reads[read_index].first_rank; is_read && rank < end_rank; ++rank) {
      const Extent& extent = extents[indexes[rank]];
      contents[indexes[rank]] = {request.buffer.data() + (extent.offset - request.offset), extent.size};
    }
  });
  for (size_t index = 0; index < extents.size(); ++index) visit(index, contents[index]);
}

ExtentRead::ExtentRead(const Extent& extent, std::span<char> buffer) {
  const BlockRange range(extent);
  HEXAD_CHECK(range.end - range.begin <= buffer.size());
  read = {extent.file.get(), {range.begin, buffer.first(range.end - range.begin)}};
  contents = {buffer.data() + (extent.offset - range.begin), extent.size};
}

}  // namespace hexad::storage
