#include "storage/file_remover.h"

#include <algorithm>
#include <utility>

#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "storage/disk_io.h"

namespace hexad::storage {
namespace {

// The steps get faster as unlinked bytes accumulate, and are unpaced from this many times `max_page_file_bytes` on.
constexpr double kUnpacedFileCount = 4;

}  // namespace

FileRemover::FileRemover(Environment& environment, const StorageOptions& options)
    : environment_(environment), options_(options) {}

void FileRemover::RemoveFile(ObsoleteFile obsolete_file) {
  ExitOnDiskError(environment_, environment_.GetDisk().RemoveFile(obsolete_file.name), obsolete_file.name);
  // The caller is usually the materializer, which must not wait longer than it has to.
  if (obsolete_file.file != nullptr)
    Spawn([this, file = std::move(obsolete_file)]() mutable { AddUnlinkedFile(std::move(file)); });
}

void FileRemover::AddUnlinkedFile(ObsoleteFile obsolete_file) {
  const absl::StatusOr<uint64_t> size = obsolete_file.file->GetSize();
  ExitOnDiskError(environment_, size.status(), obsolete_file.name);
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
    const uint64_t step_bytes = std::min<uint64_t>(unused->size, options_.truncation_step_bytes);
    unused->size -= step_bytes;
    unlinked_bytes_ -= step_bytes;
    ExitOnDiskError(environment_, unused->file->Resize(unused->size), "a removed file");
    if (unused->size == 0) unlinked_files_.erase(unused);
  }
}

Duration FileRemover::GetStepInterval() const {
  const double file_count = static_cast<double>(unlinked_bytes_) / static_cast<double>(options_.max_page_file_bytes);
  const double slack = std::max(0., 1 - file_count / kUnpacedFileCount);
  return std::chrono::duration_cast<Duration>(options_.maintenance_period * slack);
}

}  // namespace hexad::storage
