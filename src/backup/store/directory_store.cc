#include "backup/store/directory_store.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <random>

#include "backup/store/transfer_timeout.h"
#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/system/file_descriptor.h"

namespace hexad::backup {
namespace {

// The timeout of a listing is that of a transfer of this size.
constexpr uint64_t kListingBytes = uint64_t{8} << 20;

absl::Status WriteNewFile(const std::string& path, std::string_view contents) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
  if (!file.IsOpen()) return MakeFileError(errno, "create", path);
  while (!contents.empty()) {
    const ssize_t size = write(file.GetNumber(), contents.data(), contents.size());
    if (size < 0) return MakeFileError(errno, "write", path);
    contents.remove_prefix(size);
  }
  return fsync(file.GetNumber()) == 0 ? absl::OkStatus() : MakeFileError(errno, "sync", path);
}

absl::StatusOr<std::string> ReadFileRange(const std::string& path, uint64_t offset, uint64_t max_bytes) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat attributes{};
  if (!file.IsOpen() || fstat(file.GetNumber(), &attributes) != 0) return MakeFileError(errno, "open", path);
  const auto file_bytes = static_cast<uint64_t>(attributes.st_size);
  std::string contents(std::min(max_bytes, file_bytes - std::min(offset, file_bytes)), '\0');
  for (size_t position = 0; position < contents.size();) {
    const ssize_t size = pread(file.GetNumber(), &contents[position], contents.size() - position, offset + position);
    if (size < 0) return MakeFileError(errno, "read", path);
    if (size == 0) contents.resize(position);
    position += size;
  }
  return contents;
}

std::string GetParent(const std::string& path) { return std::filesystem::path(path).parent_path(); }

// An NFS client trusts its cached names and listing, also of absent files, until it sees the directory's modification
// time change, which it caches for up to 60 s (nfs(5)). This fetches that time, and needs no write permission.
bool FetchAttributes(const std::string& path, struct statx& attributes) {
  return statx(AT_FDCWD, path.c_str(), AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &attributes) == 0;
}

}  // namespace

std::string DirectoryStore::GetPath(std::string_view name) const { return fmt::format("{}/{}", root_, name); }

template <typename Result>
Result DirectoryStore::RunWithTimeout(const std::string& name, uint64_t size_bytes, std::function<Result()> function) {
  struct Operation {
    std::mutex mutex;
    // Empty once the operation has started or been cancelled.
    std::function<Result()> function;
    std::optional<Result> result;
    // Notified at the start and at the end.
    Event changed;
  };
  const auto operation = std::make_shared<Operation>();
  operation->function = std::move(function);
  pool_.SubmitTask([this, operation] {
    std::unique_lock lock(operation->mutex);
    const std::function<Result()> started_function = std::exchange(operation->function, nullptr);
    lock.unlock();
    if (!started_function) return;
    operation->changed.Notify();
    Result result = started_function();
    ++finished_operation_count_;
    lock.lock();
    operation->result = std::move(result);
    lock.unlock();
    operation->changed.Notify();
  });
  const Duration timeout = GetTransferTimeout(base_timeout_, size_bytes);
  while (true) {
    const uint64_t previous_count = finished_operation_count_;
    const bool has_changed = operation->changed.Wait(GetTime() + timeout);
    const std::scoped_lock lock(operation->mutex);
    if (operation->result) return *std::move(operation->result);
    // An operation may stay queued while earlier ones finish.
    if (has_changed || (operation->function && finished_operation_count_ != previous_count)) continue;
    operation->function = nullptr;
    return MakeError(absl::StatusCode::kUnavailable, "the file system has not answered a request for {} within {} s",
                     GetPath(name), timeout / 1s);
  }
}

absl::Status DirectoryStore::CheckRoot() const {
  struct statx attributes{};
  if (!FetchAttributes(GetPath("."), attributes)) {
    return absl::UnavailableError(MakeFileError(errno, "open the directory", root_).message());
  }
  if ((attributes.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) {
    is_root_mount_point_ = true;
  } else if (is_root_mount_point_) {
    return MakeError(absl::StatusCode::kUnavailable, "the file system at {} has been unmounted", root_);
  }
  return absl::OkStatus();
}

absl::Status DirectoryStore::RevalidateParents(const std::string& name) const {
  HEXAD_RETURN_IF_ERROR(CheckRoot());
  for (size_t end = name.find('/'); end != std::string::npos; end = name.find('/', end + 1)) {
    const std::string path = GetPath(name.substr(0, end));
    if (struct statx attributes{}; FetchAttributes(path, attributes)) continue;
    absl::Status status = MakeFileError(errno, "open the directory", path);
    // The target of a symbolic link is missing, for example with its mount.
    if (std::error_code error; std::filesystem::is_symlink(path, error))
      return absl::UnavailableError(status.message());
    HEXAD_RETURN_IF_ERROR(CheckRoot());
    return status;
  }
  return absl::OkStatus();
}

absl::Status DirectoryStore::CreateParents(const std::string& name) const {
  for (size_t end = name.find('/'); end != std::string::npos; end = name.find('/', end + 1)) {
    const std::string path = GetPath(name.substr(0, end));
    if (mkdir(path.c_str(), 0777) != 0 && errno != EEXIST) return MakeFileError(errno, "create", path);
    // Also after EEXIST: the creator may not have synced the entry yet, or may have crashed before it did.
    HEXAD_RETURN_IF_ERROR(SyncDirectoryAt(GetParent(path)));
  }
  return absl::OkStatus();
}

absl::Status DirectoryStore::CreateObject(const std::string& name, std::string_view contents) {
  return RunWithTimeout<absl::Status>(name, contents.size(), [this, name, owned_contents = std::string(contents)] {
    HEXAD_RETURN_IF_ERROR(CheckRoot());
    HEXAD_RETURN_IF_ERROR(CreateParents(name));
    const std::string path = GetPath(name);
    const std::string temporary_path = fmt::format("{}.{:08x}.tmp", path, std::random_device()());
    absl::Status status = WriteNewFile(temporary_path, owned_contents);
    // Unlike a rename, this never replaces a file, and also works on NFS.
    if (status.ok() && link(temporary_path.c_str(), path.c_str()) != 0) {
      status = errno == EEXIST ? MakeError(absl::StatusCode::kAlreadyExists, "{} exists", path)
                               : MakeFileError(errno, "create", path);
    }
    unlink(temporary_path.c_str());
    if (status.ok() || absl::IsAlreadyExists(status)) HEXAD_RETURN_IF_ERROR(SyncDirectoryAt(GetParent(path)));
    return status;
  });
}

absl::StatusOr<std::string> DirectoryStore::ReadObject(const std::string& name, uint64_t offset, uint64_t max_bytes) {
  using Result = absl::StatusOr<std::string>;
  return RunWithTimeout<Result>(name, max_bytes, [this, name, offset, max_bytes]() -> Result {
    if (Result contents = ReadFileRange(GetPath(name), offset, max_bytes); !absl::IsNotFound(contents.status())) {
      return contents;
    }
    HEXAD_RETURN_IF_ERROR(RevalidateParents(name));
    Result contents = ReadFileRange(GetPath(name), offset, max_bytes);
    if (absl::IsNotFound(contents.status())) HEXAD_RETURN_IF_ERROR(CheckRoot());
    return contents;
  });
}

absl::StatusOr<std::vector<ObjectInfo>> DirectoryStore::ListObjects(const std::string& directory) {
  using Result = absl::StatusOr<std::vector<ObjectInfo>>;
  return RunWithTimeout<Result>(directory, kListingBytes, [this, directory]() -> Result {
    std::vector<ObjectInfo> objects;
    const absl::Status status = RevalidateParents(directory);
    // As a prefix in S3, a directory does not exist before its first object.
    if (absl::IsNotFound(status)) return objects;
    HEXAD_RETURN_IF_ERROR(status);
    std::error_code error;
    for (std::filesystem::directory_iterator entry(GetPath(directory), error), end; !error && entry != end;
         entry.increment(error)) {
      struct stat attributes{};
      if (stat(entry->path().c_str(), &attributes) != 0) {
        if (errno == ENOENT || errno == ESTALE) continue;
        return MakeFileError(errno, "read", entry->path().string());
      }
      const std::string name = entry->path().filename();
      objects.push_back(S_ISDIR(attributes.st_mode) ? ObjectInfo{name + '/'}
                                                    : ObjectInfo{name, static_cast<uint64_t>(attributes.st_size)});
    }
    if (error) {
      const absl::Status listing_status = MakeFileError(error.value(), "list", GetPath(directory));
      return absl::IsNotFound(listing_status) ? absl::UnavailableError(listing_status.message()) : listing_status;
    }
    // Files were skipped if the store vanished during the listing.
    HEXAD_RETURN_IF_ERROR(CheckRoot());
    std::ranges::sort(objects, {}, &ObjectInfo::name);
    return objects;
  });
}

absl::Status DirectoryStore::DeleteObject(const std::string& name) {
  return RunWithTimeout<absl::Status>(name, 0, [this, name] {
    if (const absl::Status status = RevalidateParents(name); !absl::IsNotFound(status)) HEXAD_RETURN_IF_ERROR(status);
    const std::string path = GetPath(name);
    if (unlink(path.c_str()) == 0) return absl::OkStatus();
    return errno == ENOENT ? CheckRoot() : MakeFileError(errno, "delete", path);
  });
}

}  // namespace hexad::backup
