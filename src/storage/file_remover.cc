#include "storage/file_remover.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "storage/open_file_cache.h"

namespace hexad::storage {
namespace {

// The steps get faster as unlinked bytes accumulate, and are unpaced from this many times `max_page_file_bytes` on.
constexpr double kUnpacedFileCount = 4;
// Unlinked files take at most this fraction of the open file limit. Further ones are freed at once.
constexpr size_t kOpenFileDivisor = 8;

}  // namespace

FileRemover::FileRemover(Environment& environment, const StorageOptions& options)
    : environment_(environment), options_(options) {}

void FileRemover::RemoveFile(ObsoleteFile obsolete_file) {
  Disk& disk = environment_.GetDisk();
  const bool has_readers = obsolete_file.file.use_count() > 1;
  if (!has_readers && (is_urgent_ || unlinked_files_.size() >= disk.GetOpenFileLimit() / kOpenFileDivisor)) {
    obsolete_file.file = nullptr;
  }
  auto* const cached_file = dynamic_cast<CachedFile*>(obsolete_file.file.get());
  if (cached_file != nullptr && !cached_file->PinDescriptor().ok()) obsolete_file.file = nullptr;
  if (const absl::Status status = disk.RemoveFile(obsolete_file.name); !status.ok()) {
    if (!absl::IsNotFound(status)) spdlog::warn("the next start will remove an unused file: {}", GetMessage(status));
    return;
  }
  // The caller is usually the materializer, which must not wait longer than it has to.
  if (obsolete_file.file != nullptr)
    Spawn([this, file = std::move(obsolete_file)]() mutable { AddUnlinkedFile(std::move(file)); });
}

// After an error here or in TruncateFiles, closing the file frees its blocks.
void FileRemover::AddUnlinkedFile(ObsoleteFile obsolete_file) {
  const absl::StatusOr<uint64_t> size = obsolete_file.file->GetSize();
  if (!size.ok()) return;
  if (unlinked_files_.empty()) Spawn([this] { TruncateFiles(); });
  unlinked_files_.push_back({std::move(obsolete_file.file), *size});
  unlinked_bytes_ += *size;
}

void FileRemover::TruncateFiles() {
  while (!unlinked_files_.empty()) {
    Sleep(GetStepInterval());
    const auto unused = std::ranges::find_if(
        unlinked_files_, [](const UnlinkedFile& unlinked) { return unlinked.file.use_count() == 1; });
    if (unused == unlinked_files_.end()) {
      RecordProbe("storage.removed_file_in_use");
      Sleep(options_.maintenance_period);
      continue;
    }
    const uint64_t step_bytes =
        is_urgent_ ? unused->size : std::min<uint64_t>(unused->size, options_.truncation_step_bytes);
    unused->size -= step_bytes;
    unlinked_bytes_ -= step_bytes;
    if (unused->file->Resize(unused->size).ok() && unused->size > 0) continue;
    unlinked_bytes_ -= unused->size;
    unlinked_files_.erase(unused);
  }
}

Duration FileRemover::GetStepInterval() const {
  const double file_count = static_cast<double>(unlinked_bytes_) / static_cast<double>(options_.max_page_file_bytes);
  const double interval_ratio = is_urgent_ ? 0 : std::max(0., 1 - file_count / kUnpacedFileCount);
  return std::chrono::duration_cast<Duration>(options_.maintenance_period * interval_ratio);
}

}  // namespace hexad::storage
