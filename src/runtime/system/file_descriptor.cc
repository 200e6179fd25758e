#include "runtime/system/file_descriptor.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <cerrno>
#include <cstring>
#include <filesystem>

#include "runtime/check.h"

namespace hexad {
namespace {

absl::StatusCode GetStatusCode(int error_number) {
  switch (error_number) {
    case ENOSPC:
    case EDQUOT:
    case EFBIG:
      return absl::StatusCode::kResourceExhausted;
    case EMFILE:
    case ENFILE:
      return absl::StatusCode::kUnavailable;
    case ENOENT:
      return absl::StatusCode::kNotFound;
    case EACCES:
    case EPERM:
      return absl::StatusCode::kPermissionDenied;
    case EINVAL:
      return absl::StatusCode::kInvalidArgument;
    default:
      return absl::StatusCode::kInternal;
  }
}

bool WriteFully(const FileDescriptor& file, std::string_view data) {
  while (!data.empty()) {
    const ssize_t size = write(file.GetNumber(), data.data(), data.size());
    if (size < 0) {
      return false;
    }
    data.remove_prefix(size);
  }
  return true;
}

}  // namespace

absl::Status MakeFileError(int error_number, std::string_view operation, std::string_view path) {
  return MakeError(GetStatusCode(error_number), "cannot {} {}: {}", operation, path, std::strerror(error_number));
}

absl::StatusOr<std::string> ReadWholeFile(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.IsOpen()) {
    return MakeFileError(errno, "open", path);
  }
  std::string contents;
  std::array<char, 4096> buffer;
  while (const ssize_t size = read(file.GetNumber(), buffer.data(), buffer.size())) {
    if (size < 0) {
      return MakeFileError(errno, "read", path);
    }
    contents.append(buffer.data(), size);
  }
  return contents;
}

absl::Status SyncDirectoryAt(const std::string& path) {
  const FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.IsOpen() || fsync(directory.GetNumber()) != 0) {
    return MakeFileError(errno, "sync", path);
  }
  return absl::OkStatus();
}

absl::Status ReplaceFileDurably(const std::string& path, std::string_view contents, mode_t mode) {
  // mkostemp uses mode 0600, so the contents are never more accessible than `mode` allows.
  std::string temporary_path = path + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.IsOpen()) {
    return MakeFileError(errno, "create", path);
  }
  if (!WriteFully(file, contents) || fchmod(file.GetNumber(), mode) != 0 || fsync(file.GetNumber()) != 0 ||
      rename(temporary_path.c_str(), path.c_str()) != 0) {
    const int error_number = errno;
    unlink(temporary_path.c_str());
    return MakeFileError(error_number, "write", path);
  }
  return SyncDirectoryAt(std::filesystem::absolute(path).parent_path());
}

}  // namespace hexad
