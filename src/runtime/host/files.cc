#include "runtime/host/files.h"

#include <fcntl.h>
#include <sys/file.h>

#include <thread>

#include "runtime/host/command_error.h"

namespace hexad {
namespace {

// The message of a file error already names the operation and the path.
void ThrowIfFileError(const absl::Status& status) {
  if (!status.ok()) throw CommandError("{}", GetMessage(status));
}

}  // namespace

FileDescriptor AdoptDescriptor(int number, std::string_view action) {
  if (number < 0) ThrowSystemError(action);
  return FileDescriptor(number);
}

DirectoryLock::DirectoryLock(const Path& directory) : descriptor_(open(directory.c_str(), O_RDONLY | O_CLOEXEC)) {
  if (!descriptor_.IsOpen() || flock(descriptor_.GetNumber(), LOCK_EX) != 0) {
    ThrowIfFileError(MakeFileError(errno, "lock", directory.native()));
  }
}

DirectoryLock::DirectoryLock(const Path& directory, std::chrono::seconds timeout)
    : descriptor_(AdoptDescriptor(open(directory.c_str(), O_RDONLY | O_CLOEXEC), "open " + directory.string())) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (flock(descriptor_.GetNumber(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) ThrowSystemError("lock " + directory.string());
    if (std::chrono::steady_clock::now() >= deadline) throw CommandError("another process uses {}", directory.string());
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
}

std::string ReadFile(const Path& file) {
  absl::StatusOr<std::string> contents = ReadWholeFile(file);
  ThrowIfFileError(contents.status());
  return *std::move(contents);
}

std::optional<std::string> TryReadFile(const Path& file) {
  absl::StatusOr<std::string> contents = ReadWholeFile(file);
  return contents.ok() ? std::optional(*std::move(contents)) : std::nullopt;
}

std::string ReadFirstLine(const Path& file) {
  const std::string contents = ReadFile(file);
  return contents.substr(0, contents.find_first_of("\r\n"));
}

void WriteFile(const Path& file, std::string_view contents, mode_t mode) {
  if (TryReadFile(file) != contents) ThrowIfFileError(ReplaceFileDurably(file, contents, mode));
}

void RemoveFileDurably(const Path& file) {
  if (std::filesystem::remove(file)) ThrowIfFileError(SyncDirectoryAt(std::filesystem::absolute(file).parent_path()));
}

}  // namespace hexad
