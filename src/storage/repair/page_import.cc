#include "storage/repair/page_import.h"

#include <algorithm>

#include "runtime/fiber.h"
#include "storage/pages/page_image.h"

namespace hexad::storage {
namespace {

// While the volume is not committing, no WAL write waits behind a page write.
constexpr size_t kUnloadedWriteSizeFactor = 4;

}  // namespace

absl::StatusOr<std::vector<std::string_view>> ImageBatch::ListImages(uint32_t segment) const {
  std::vector<std::string_view> images;
  std::string_view rest = contents;
  for (const uint32_t size : sizes) {
    if (size > rest.size() || !IsValidPageImage(segment, images.emplace_back(rest.substr(0, size)))) {
      return MakeError(absl::StatusCode::kDataLoss, "a page image of segment {} has a wrong size or checksum", segment);
    }
    rest.remove_prefix(size);
  }
  if (rest.empty()) return images;
  return MakeError(absl::StatusCode::kDataLoss, "{} bytes follow the page images of segment {}", rest.size(), segment);
}

PageImport::PageImport(CopyStore& store, const SegmentCopy& copy, std::span<EventLoop* const> loops, SpaceUse space_use,
                       bool is_large)
    : copy_(copy), loops_(loops) {
  DiskSpaceMonitor& space = store.GetDiskSpace();
  // The monitor does not count the unwritten part of a file until it measures the disk again.
  const uint64_t allocated_bytes = loops.size() * store.GetOptions().max_page_file_bytes;
  const bool preallocates =
      (loops.size() > 1 || is_large) && space.HasSpace(SpaceUse::kOptionalCopy, 4 * allocated_bytes);
  const size_t write_size_factor = is_large && !store.GetEpochs().IsVolumeCommitting() ? kUnloadedWriteSizeFactor : 1;
  for (size_t index = 0; index < loops.size(); ++index) {
    const PageWriteResources resources{store.GetOpenFiles(), space,        space_use,        index,
                                       loops.size(),         preallocates, write_size_factor};
    writers_.emplace_back(store.GetEnvironment(), store.GetOptions(), resources, copy.id,
                          copy.pages.GetNextFileNumber());
  }
}

absl::Status PageImport::CopyFrom(CopySource& source, EventLoop& source_loop, size_t loop_index) {
  while (true) {
    absl::StatusOr<ImageBatch> batch;
    RunOnLoop(source_loop, [&] { batch = source.FetchImages(); });
    if (!batch.ok() || batch->sizes.empty()) return batch.status();
    absl::Status status = absl::UnavailableError("the copy has been removed");
    if (copy_.IsUsable()) {
      // The batch is freed on that loop too.
      RunOnLoop(*loops_[loop_index],
                [&] { status = StoreImages(ImageBatch(*std::move(batch)), writers_[loop_index]); });
    }
    RunOnLoop(source_loop, [&] { source.HandleStoreResult(status); });
    HEXAD_RETURN_IF_ERROR(status);
  }
}

absl::Status PageImport::StoreImages(const ImageBatch& batch, PageFileWriter& writer) {
  HEXAD_ASSIGN_OR_RETURN(const std::vector<std::string_view> images, batch.ListImages(copy_.segment));
  for (const std::string_view image : images) {
    if (has_space_ && writer.AddImage(image)) continue;
    has_space_ = false;
    return MakeError(absl::StatusCode::kResourceExhausted, "the disk has no space for segment {}", copy_.segment);
  }
  return absl::OkStatus();
}

absl::Status PageImport::Finish(std::vector<PageFile>& files) {
  absl::Status status;
  RunConcurrently(loops_.size(), loops_.size(), [&](size_t index) {
    absl::StatusOr<std::vector<PageFile>> loop_files;
    RunOnLoop(*loops_[index], [&] { loop_files = writers_[index].Finish(); });
    status.Update(loop_files.status());
    if (loop_files.ok()) std::ranges::move(*loop_files, std::back_inserter(files));
  });
  std::ranges::sort(files, {}, [](const PageFile& file) { return file.record.number(); });
  return status;
}

void PageImport::Discard() {
  for (size_t index = 0; index < loops_.size(); ++index) RunOnLoop(*loops_[index], [&] { writers_[index].Discard(); });
}

}  // namespace hexad::storage
