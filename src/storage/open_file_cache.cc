#include "storage/open_file_cache.h"

#include "runtime/check.h"
#include "runtime/probe.h"

namespace hexad::storage {

std::shared_ptr<CachedFile> OpenFileCache::CreateHandle(std::string name, std::unique_ptr<File> open_file) {
  auto handle = std::make_shared<CachedFile>(*this, std::move(name));
  std::shared_ptr<File> evicted_file;
  const std::scoped_lock lock(mutex_);
  if (open_file != nullptr) evicted_file = InsertFile(*handle, std::move(open_file));
  return handle;
}

std::shared_ptr<File> OpenFileCache::InsertFile(CachedFile& handle, std::unique_ptr<File> file) {
  std::shared_ptr<File> evicted_file;
  if (!open_handles_.empty() && open_handles_.size() >= capacity_) {
    RecordProbe("storage.page_file_closed");
    evicted_file = std::move(open_handles_.front()->file_);
    open_handles_.pop_front();
  }
  read_alignment_ = file->GetReadAlignment();
  handle.file_ = std::move(file);
  handle.position_ = open_handles_.insert(open_handles_.end(), &handle);
  return evicted_file;
}

CachedFile::~CachedFile() {
  const std::scoped_lock lock(cache_.mutex_);
  if (file_ != nullptr && !is_pinned_) cache_.open_handles_.erase(position_);
}

absl::StatusOr<std::shared_ptr<File>> CachedFile::AcquireFile(bool should_pin) {
  std::list<CachedFile*>& handles = cache_.open_handles_;
  std::shared_ptr<File> evicted_file;
  std::unique_lock lock(cache_.mutex_);
  if (file_ == nullptr) {
    lock.unlock();
    absl::StatusOr<std::unique_ptr<File>> file = cache_.disk_.OpenFile(name_, FileMode::kDirectExisting);
    lock.lock();
    // Another fiber may have opened it meanwhile, and even removed it.
    if (file_ == nullptr) {
      HEXAD_RETURN_IF_ERROR(file.status());
      evicted_file = cache_.InsertFile(*this, *std::move(file));
    }
  }
  if (is_pinned_) return file_;
  is_pinned_ = should_pin;
  if (should_pin) {
    handles.erase(position_);
  } else {
    handles.splice(handles.end(), handles, position_);
  }
  return file_;
}

absl::Status CachedFile::Read(std::span<const ReadRequest> requests) {
  HEXAD_ASSIGN_OR_RETURN(const std::shared_ptr<File> file, AcquireFile());
  return file->Read(requests);
}

void CachedFile::StartRead(const ReadRequest& request, ReadCallback callback) {
  std::unique_lock lock(cache_.mutex_);
  std::shared_ptr<File> file = file_;
  if (file != nullptr && !is_pinned_)
    cache_.open_handles_.splice(cache_.open_handles_.end(), cache_.open_handles_, position_);
  lock.unlock();
  if (file == nullptr) return File::StartRead(request, std::move(callback));
  File& open_file = *file;
  open_file.StartRead(request, [file = std::move(file), callback = std::move(callback)](absl::Status status) mutable {
    callback(std::move(status));
  });
}

absl::Status CachedFile::Resize(uint64_t size) {
  HEXAD_ASSIGN_OR_RETURN(const std::shared_ptr<File> file, AcquireFile());
  return file->Resize(size);
}

absl::StatusOr<uint64_t> CachedFile::GetSize() {
  HEXAD_ASSIGN_OR_RETURN(const std::shared_ptr<File> file, AcquireFile());
  return file->GetSize();
}

absl::Status CachedFile::RefuseWrite() const {
  return MakeError(absl::StatusCode::kFailedPrecondition, "{} is immutable", name_);
}

}  // namespace hexad::storage
