#include "runtime/system/system_disk.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <functional>
#include <limits>
#include <mutex>
#include <thread>
#include <utility>

#include "runtime/check.h"
#include "runtime/system/file_descriptor.h"
#include "runtime/system/system_file.h"

namespace hexad {
namespace {

namespace fs = std::filesystem;

// io_uring writes can complete after their process has died and its directory lock is gone. They keep their open file
// description alive, however, and with it a lock on this byte, which the next process waits for.
constexpr off_t kInUseLockOffset = std::numeric_limits<off_t>::max() - 1;

struct flock MakeInUseLock(short type) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = kInUseLockOffset, .l_len = 1};
}

bool IsFileInUse(const fs::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock = MakeInUseLock(F_WRLCK);
  return file.IsOpen() && fcntl(file.GetNumber(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK &&
         lock.l_start == kInUseLockOffset;
}

bool PollUntil(Duration timeout, const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!condition()) {
    if (std::chrono::steady_clock::now() >= deadline) {
      return false;
    }
    std::this_thread::sleep_for(5ms);
  }
  return true;
}

absl::Status CreateDirectoriesDurably(const fs::path& path) {
  if (access(path.c_str(), F_OK) == 0) {
    return absl::OkStatus();
  }
  HEXAD_RETURN_IF_ERROR(CreateDirectoriesDurably(path.parent_path()));
  if (mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) {
    return MakeFileError(errno, "create", path.native());
  }
  return SyncDirectoryAt(path.parent_path());
}

absl::StatusOr<std::vector<std::string>> ListRegularFiles(const fs::path& directory) {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::end(entry); entry.increment(error)) {
    // A file that cannot be examined is listed, so that an I/O error does not pass for a missing file.
    std::error_code type_error;
    if (entry->is_regular_file(type_error) || (type_error && type_error != std::errc::no_such_file_or_directory)) {
      names.push_back(entry->path().filename());
    }
  }
  if (error) {
    return MakeFileError(error.value(), "list", directory.native());
  }
  std::ranges::sort(names);
  return names;
}

// Uses the directory's descriptor, so that it cannot write to an unlocked directory that replaced the locked one.
class SystemDisk final : public Disk {
 public:
  SystemDisk(fs::path path, FileDescriptor directory, BlockingPool& pool, bool use_io_uring)
      : path_(std::move(path)), directory_(std::move(directory)), pool_(pool), use_io_uring_(use_io_uring) {}

  absl::StatusOr<std::unique_ptr<File>> OpenFile(const std::string& name, FileMode mode) override {
    return pool_.RunFunction([&]() -> absl::StatusOr<std::unique_ptr<File>> {
      const int flags = O_RDWR | O_CLOEXEC | (mode == FileMode::kDirectExisting ? 0 : O_CREAT);
      FileDescriptor file(openat(directory_.GetNumber(), name.c_str(), flags, 0600));
      if (!file.IsOpen()) {
        return CheckResult(-1, "open", name);
      }
      struct flock lock = MakeInUseLock(F_RDLCK);
      HEXAD_RETURN_IF_ERROR(CheckResult(fcntl(file.GetNumber(), F_OFD_SETLK, &lock), "lock", name));
      if (mode != FileMode::kBuffered && fcntl(file.GetNumber(), F_SETFL, O_DIRECT) != 0) {
        std::call_once(direct_io_warning_,
                       [&] { spdlog::warn("{} does not support O_DIRECT; using the page cache", path_.native()); });
      }
      return std::make_unique<SystemFile>(std::move(file), path_ / name, mode, pool_, use_io_uring_);
    });
  }

  absl::Status RenameFile(const std::string& old_name, const std::string& new_name) override {
    return pool_.RunFunction([&] {
      const int directory = directory_.GetNumber();
      return CheckResult(renameat(directory, old_name.c_str(), directory, new_name.c_str()), "rename", old_name);
    });
  }

  absl::Status RemoveFile(const std::string& name) override {
    return pool_.RunFunction(
        [&] { return CheckResult(unlinkat(directory_.GetNumber(), name.c_str(), 0), "remove", name); });
  }

  absl::StatusOr<std::vector<std::string>> ListFiles() override {
    return pool_.RunFunction([&] { return ListRegularFiles(path_); });
  }

  absl::Status SyncDirectory() override {
    return pool_.RunFunction([&] { return CheckResult(fsync(directory_.GetNumber()), "sync", ""); });
  }

  // A local file system answers from memory, so this needs no thread of the pool.
  absl::StatusOr<DiskSpace> GetSpace() override {
    struct statvfs space{};
    HEXAD_RETURN_IF_ERROR(CheckResult(fstatvfs(directory_.GetNumber(), &space), "get the free space of", ""));
    return DiskSpace{space.f_blocks * space.f_frsize, space.f_bavail * space.f_frsize};
  }

  // Files get half of the descriptors.
  [[nodiscard]] size_t GetOpenFileLimit() const override {
    rlimit limit{};
    HEXAD_CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
    return limit.rlim_cur / 2;
  }

 private:
  absl::Status CheckResult(int result, std::string_view operation, const std::string& name) const {
    const int error_number = errno;
    return result == 0 ? absl::OkStatus() : MakeFileError(error_number, operation, (path_ / name).native());
  }

  const fs::path path_;
  const FileDescriptor directory_;
  BlockingPool& pool_;
  const bool use_io_uring_;
  std::once_flag direct_io_warning_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Disk>> OpenSystemDisk(const SystemOptions& options, BlockingPool& pool) {
  const fs::path path = fs::absolute(options.data_directory);
  HEXAD_RETURN_IF_ERROR(CreateDirectoriesDurably(path));
  FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.IsOpen()) {
    return MakeFileError(errno, "open", path.native());
  }
  if (!PollUntil(options.lock_timeout, [&] { return flock(directory.GetNumber(), LOCK_EX | LOCK_NB) == 0; })) {
    return MakeError(absl::StatusCode::kFailedPrecondition, "data directory {} is in use by another process",
                     path.native());
  }
  HEXAD_ASSIGN_OR_RETURN(const std::vector<std::string> names, ListRegularFiles(path));
  for (const std::string& name : names) {
    if (!PollUntil(options.lock_timeout, [&] { return !IsFileInUse(path / name); })) {
      return MakeError(absl::StatusCode::kFailedPrecondition, "{} still has I/O in flight from a previous process",
                       (path / name).native());
    }
  }
  return std::make_unique<SystemDisk>(path, std::move(directory), pool, options.use_io_uring);
}

}  // namespace hexad
